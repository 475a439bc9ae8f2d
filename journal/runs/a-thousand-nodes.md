# A thousand nodes

### 1. Does the control traffic hold? (`23395602`)

**Questions.** Can 992 readers and 8 mergers join one job, and close its windows on time? What do the controller, the group's coordinator and a merger spend? What does the death of 2% cost?
One machine cannot hold a thousand JVMs. Twelve brokers and two sevenths of the large load's rate are enough to ask this.

**It collapsed (51 core-hours).** All joined within two minutes, in waves of 32. With no input, windows took up to 5.6 s. At 1.2M events/s they took up to 18 s, and ten brokers with heaps of 3 GB died. Their logs were not kept.
An idle reader received 170 kB/s, and a broker sent up to 114 MB/s for about 10 MB/s of input. The cause was read from the code: a reader that waits 300 ms for a broker asks two brokers for the list of all 1,200 partitions, every 150 ms. So a slow broker is made slower.

### 2. The same, once a doubt asks only about the reader's own partitions

**Question.** Was that the cause, and what comes next?
