# A site with over 12 stores never searches a live source

**Found by** an independent tester (a model) of the core. With full disks at the source and silent stores at the third site, it accepted nothing in 100 s.

**Cause**, from reading. `should_search_all_stores` omits the search instead of limiting its rate.

**Open.** No fix was attempted, because worse bugs came first.

**Test.** `tests/known_bugs/history/large_site_never_searches_source.py`.
