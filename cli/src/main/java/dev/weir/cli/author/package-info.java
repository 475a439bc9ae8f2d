/** Help with writing a job file: a first draft from a topic's events, and what a file will do. */
package dev.weir.cli.author;
