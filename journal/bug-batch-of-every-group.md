# SAMPLING-2, SAMPLING-3 and SAMPLING-4: bounds missed when a lump was skipped whole

An independent trial of sampling saw totals hold 43 to 85%, and percentiles 42%. Groups that share a draw were taken as independent evidence, and lumps were forgotten.

Now one window's arms add linearly over groups, sketches count independent draws, and mergers remember lumps and runs. `LumpsIT` is the test.

| Median arm on the reference load | Before | After |
|---|--:|--:|
| Rows (`simulate width`) | 1.18% | 1.19% |
| Campaigns over 1, 6, 30 and 120 windows (`simulate campaign-totals`) | 8.4, 3.2, 1.4, 0.67% | 23, 6.8, 2.3, 0.94% |

One window's total of 100 small groups went from 2.1% to 24% (`simulate lumps --traffic no-lumps`).
