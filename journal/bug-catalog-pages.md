# False statements on the catalog pages (5.16)

Found by an independent tester (a model) of the pages, in Chromium on real exports.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Excluded, unobserved and missing sky looked empty | A search read only leaves | Patches without a leaf are looked up in the plan and their manifests |
| A download was an error document, or lacked two columns | It linked to `/cone`, which reports errors with status 200 | The search page sends it, or shows the refusal |
| A candidate looked like a release | Only one page had the notice | Every page has it; the exposure count is labeled as the campaign's |
| A detector's number instead of its name; excluded patches painted as covered | The plan was not read; merged cells had one color | The camera's label; another color for partly covered cells |
| The example and the map's links found nothing | Cones were centered on patches | They are centered on objects |
| The lsdb example failed on a list of structs | lsdb cannot read such a column | The example selects other columns |
| Forms after Back, radius 0, equal file names, float32 digits, overlapping labels | One each | See the tests |

Test: `tests/release/test_page_contents.py`. Cost: a release's page reads one leaf, and it and a search near a gap may load the plan.

A tester (a model) of these fixes found that a patch whose images were all excluded still looked empty. The search page now names it too (`tests/release/test_sky_gaps.py`).
