# The large load at full size, once small skips are gone

### 8. Every row of the target, on the final design

**Questions.** With the brokers' page caches full from the start, are three bursts exact and on time, the first included? What do the three deaths cost? What do 24 and 12 readers, and blocks, give?
Do a thousand nodes hold on 54 brokers? What does a broker's death cost with three replicas of the input?
