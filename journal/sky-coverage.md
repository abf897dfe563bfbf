# What sky a release covers

The search page classified whole patches, so a cone on an excluded detector, or beside the images in an edge patch, looked like empty sky. The release page's area counted
whole patches too: 0.29 square degrees for images that cover 0.15. The options were compared on paper.

| Option | Verdict |
| --- | --- |
| A coverage map, built at publication | Expands all 416M images of a survey year again, and earlier releases would have none |
| Exact intersections of polygons | A cone in a deep field has thousands of footprints |
| Sample points, tested against the footprints in the plan | Chosen. 1,000 points for a cone; 32,768 in up to 512 patches for the area |

Exclusions come from three columns of a manifest, and a block is read only while one of its images covers a point that is still undecided.
The page says "about", and a gap below a thousandth of a cone can be missed. Excluded and missing patches are still found exactly.
