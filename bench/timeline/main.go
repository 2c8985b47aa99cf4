// Command timeline shows where the time of a job on many machines goes. Each machine records its own
// counters while its part of the job runs, and the report combines the records. Clocks must agree.
//
//	go run ./bench/timeline record -role depot -mbit 250 -disk-mib 10 -output FILE [COMMAND...]
//	go run ./bench/timeline report FILE...
//
// record ends with COMMAND, or without one at SIGTERM. -mbit and -disk-mib are the machine's limits.
// A machine with a command has finished when that exits, and any other when it has moved 99% of its bytes.
package main

import (
	"log"
	"os"
)

func main() {
	commands := map[string]func([]string) error{"record": recordMachine, "report": printReport}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		log.Fatal("usage: timeline {record | report} ...")
	}
	if err := commands[os.Args[1]](os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}
