# The black-box cases of earlier bugs, on the rebuilt path

The independent reviews left 284 cases, which are kept outside this repository. Each shows one bug that has since been fixed, nearly always on real processes.
On `23395602`, `compose/composer_duel` found [a stall on slow links](../bugs/publishing/large-batch-on-slow-link.md), which is fixed.
