package upload

import (
	"regexp"
	"slices"
	"strings"
)

var (
	// sacctStatePattern matches a final state, which sacct may truncate.
	sacctStatePattern = regexp.MustCompile(`^(COMPLETED|PREEMPTED|` + failedStatePattern + `)\+?$`)
	// sacctJobIDPattern matches the ID of a job, of a task of an array, of a heterogeneous component, or of a step of one of these.
	sacctJobIDPattern    = regexp.MustCompile(`^[1-9][0-9]*([_+]\S*|\.\w\S*)?$`)
	sacctExitCodePattern = regexp.MustCompile(`^[0-9]+:[0-9]+$`)
)

// sacctRow is a row of sacct's output. Only state is never empty.
type sacctRow struct{ jobID, state, exitCode string }

// parseSacctRow reports whether line has a final state that is alone, precedes an exit code, or follows a job ID.
// Other columns may separate it from the ID only if hasHeader or if the line has delimiters, as "12 PASSED 0 FAILED" has not.
func parseSacctRow(line string, hasHeader bool) (row sacctRow, isRow bool) {
	fields := strings.Fields(strings.ReplaceAll(line, "|", " "))
	for index, field := range slices.Backward(fields) { // a job's name precedes its state
		if !sacctStatePattern.MatchString(field) {
			continue
		}
		row.state = strings.TrimSuffix(field, "+")
		following := fields[index+1:]
		if len(following) >= 2 && following[0] == "by" { // the UID that has cancelled the job
			following = following[2:]
		}
		if len(following) > 0 && sacctExitCodePattern.MatchString(following[0]) {
			row.exitCode = following[0]
		}
		if sacctJobIDPattern.MatchString(fields[0]) {
			row.jobID = fields[0]
		}
		return row, row.exitCode != "" || index == 0 && len(following) == 0 && line[0] != '|' || row.jobID != "" && (index == 1 || hasHeader || strings.Contains(line, "|"))
	}
	return row, false
}

// splitSacctRows returns the rows of sacct in text, and text without the rows that are no failure because their job has completed:
// those of its preemptions, and of the steps that were cancelled without a signal other than SIGTERM, as at the end of a job.
func splitSacctRows(text string) (rows []sacctRow, remainingText string) {
	hasHeader, isCompleted := strings.Contains(text, "JobID"), map[string]bool{}
	for line := range strings.Lines(text) {
		if row, isRow := parseSacctRow(line, hasHeader); isRow {
			isCompleted[row.jobID] = row.state == "COMPLETED" // the last row counts if the job was requeued
		}
	}
	var remaining strings.Builder
	for line := range strings.Lines(text) {
		if row, isRow := parseSacctRow(line, hasHeader); isRow {
			jobID, _, isStep := strings.Cut(row.jobID, ".")
			isCancelledStep := isStep && row.state == "CANCELLED" && (row.exitCode == "0:0" || row.exitCode == "0:15")
			if isCompleted[jobID] && (isCancelledStep || row.state == "PREEMPTED") {
				continue
			}
			rows = append(rows, row)
		}
		remaining.WriteString(line)
	}
	return rows, remaining.String()
}
