# A thousand nodes

[Later runs](faults-and-many-nodes.md) carried the load.

**A thousand nodes did not work.** Three runs joined 992 readers and 8 mergers, and each collapsed under load. The results that were seen were flagged as late or missing input.

## 1. Does the control traffic hold? (`23395602`)

**Questions.** Can 992 readers and 8 mergers join one job, and close its windows on time? What do the controller, the group's coordinator and a merger spend? What does the death of 2% cost?
One machine cannot hold a thousand JVMs. Twelve brokers and two sevenths of the large load's rate are enough to ask this.

**It collapsed (51 core-hours).** All joined within two minutes, in waves of 32. With no input, windows took up to 5.6 s. At 1.2M events/s they took up to 18 s, and ten brokers with heaps of 3 GB died. Their logs were not kept.
An idle reader received 170 kB/s, and a broker sent up to 114 MB/s for about 10 MB/s of input. The cause was read from the code: a reader that waits 300 ms for a broker asks two brokers for the list of all 1,200 partitions, every 150 ms. So a slow broker is made slower.

## 2. The same, once a doubt asks only about the reader's own partitions

**Question.** Was that the cause, and what comes next?

**It was one cause, and the job collapsed again (38 core-hours).** With no input a broker now sent 4 to 8 MB/s, where it had sent 14, and an idle reader received about 70 kB/s.
But the idle cluster still took over two cores of each broker, and hosts took half of four brokers' CPU. At 1.9M events/s results were over 3 s late and missed input.

- **Brokers died for want of file descriptors,** of which these machines allow 20,000. A calm reader has about seven connections to each of twelve brokers. Once rescues began, brokers had up to 17,000 each. That presumably ended the first run too.
- A merger spent most of its CPU choosing among overlapping partials, again after each that came, only to say which edges it wanted.

## 3. On the large load's 54 brokers (`a4052a29`)

**Question.** Were twelve brokers simply too few? This had the layout of [the tenth run at full size](full-size-after-the-tail.md), with 31 readers on each of 32 machines of eight cores, and 8 mergers of four.

**It failed again, although no broker ran out of descriptors.** With no input, the last four windows were parsed in 1.3 to 2.0 s. From the first window at 8M events/s, no window had all its shards and every late shard missed input.
Shards came after 2.4 to 5.3 s, or after 80 to 105 s, or not before the run ended. In the burst, only 4 to 8 of 24 were published, with half of the input decoded. Twenty readers were killed in it, which changed nothing that could be seen.
A reader ended with about 350 connections, and a broker with 7,000 to 9,000. No profile was taken.

## Conclusion

**The target is missed after two designs:** shared proofs with few brokers for each reader, and then narrow doubts. A thousand nodes can join and close empty windows, and cannot carry the load.
What the second run showed is the likely cause. A delay is taken for many readers' faults, and their rescues and fresh proofs add connections, partials and work for mergers, which adds delay.

Next, limit how many rescues may be under way when most readers are slow at once, and stop readers from proving things to every broker in trouble. A thousand readers also send about four times the cells of forty, by computation, so they need a level of merging between them and the shards.
Until then, use no more readers than the load needs.
