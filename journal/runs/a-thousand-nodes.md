# A thousand nodes

### 1. Does the control traffic hold? (`23395602`)

**Questions.** Can 992 readers and 8 mergers join one job, and close its windows on time? What do the controller, the group's coordinator and a merger spend? What does the death of 2% cost?
One machine cannot hold a thousand JVMs. Twelve brokers and two sevenths of the large load's rate are enough to ask this.

**It collapsed (51 core-hours).** All joined within two minutes, in waves of 32. With no input, windows took up to 5.6 s. At 1.2M events/s they took up to 18 s, and ten brokers with heaps of 3 GB died. Their logs were not kept.
An idle reader received 170 kB/s, and a broker sent up to 114 MB/s for about 10 MB/s of input. The cause was read from the code: a reader that waits 300 ms for a broker asks two brokers for the list of all 1,200 partitions, every 150 ms. So a slow broker is made slower.

### 2. The same, once a doubt asks only about the reader's own partitions

**Question.** Was that the cause, and what comes next?

**It was one cause, and the job collapsed again (38 core-hours).** With no input a broker now sent 4 to 8 MB/s, where it had sent 14, and an idle reader received about 70 kB/s.
But the idle cluster still took over two cores of each broker, and hosts took half of four brokers' CPU. At 1.9M events/s results were over 3 s late and missed input.

- **Brokers died for want of file descriptors,** of which these machines allow 20,000. A calm reader has about seven connections to each of twelve brokers. Once rescues began, brokers had up to 17,000 each. That presumably ended the first run too.
- A merger spent most of its CPU choosing among overlapping partials, again after each that came, only to say which edges it wanted.
