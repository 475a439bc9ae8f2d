# A thousand nodes

### 1. Does the control traffic hold? (`23395602`)

**Questions.** Can 992 readers and 8 mergers join one job, and close its windows on time? What do the controller, the group's coordinator and a merger spend? What does the death of 2% cost?
One machine cannot hold a thousand JVMs. Twelve brokers and two sevenths of the large load's rate are enough to ask this.
