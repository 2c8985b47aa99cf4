package upload

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

// maxStatusLength is more than any exit status needs.
const maxStatusLength = 4 << 10

// untilFileWriterTimeout limits the wait for the writer of an empty until-file, which may keep it open until the watch has exited.
const untilFileWriterTimeout = 30 * time.Second

// failedStatePattern matches Slurm's states of a failed job, which sacct may truncate.
const failedStatePattern = `(FAILED|TIMEOUT|CANCELLED|OUT_OF_ME(MORY)?|NODE_FAIL|BOOT_FAIL|DEADLINE)`

var (
	errRunFailed = errors.New("the run has failed")
	// failurePattern matches a nonzero integer.
	failurePattern = regexp.MustCompile(`^[+-]?0*[1-9][0-9]*$`)
	// exitCodeHeaderPattern matches the header of "sacct --format ExitCode".
	exitCodeHeaderPattern = regexp.MustCompile(`^ExitCode (-{8} )?`)
	// trailingDelimiterPattern matches the end of a line of "sacct --parsable --format ExitCode".
	trailingDelimiterPattern = regexp.MustCompile(`(ExitCode|:[0-9]+)\|( |$)`)
	// numberListPattern matches a list such as the statuses of the steps of a job.
	numberListPattern = regexp.MustCompile(`^-?[0-9:]+([,; ]+-?[0-9:]+)*[,; ]*$`)
	// listedFailurePattern matches a nonzero status in such a list, also in Slurm's form "STATUS:SIGNAL", but no job ID.
	listedFailurePattern = regexp.MustCompile(`(^|[,; ])(-?0*[1-9][0-9]{0,2}|[1-9][0-9]{0,2}:[0-9]{1,2}|0:[1-9][0-9]{0,2})([,; ]|$)`)
	// timeOfDayPattern matches what "date +%H:%M" writes from 10:00 on. Earlier times begin with a zero, as no status does.
	timeOfDayPattern = regexp.MustCompile(`\b(1[0-9]|2[0-3]):[0-5][0-9]\b`)
	// failureTextPattern matches a lone word for a failure, a labelled nonzero status, or the state of a failed job that
	// follows only sacct's job IDs, states and statuses, or precedes its ExitCode.
	failureTextPattern = regexp.MustCompile(`^(?i:fail(ed|ure)?|error|timeout|preempted|cancell?ed|(exit|(exit|return)[ _]?(code|status)|rc|status)[ :=]+-?0*[1-9][0-9]{0,2}(:[0-9]+)?)$|` +
		`^((JobID|State|ExitCode|COMPLETED|-+|[0-9][0-9:_]*(\.\w+\+?)?)[ |]+)*` + failedStatePattern + `([ |+]|$)|` +
		`[ |]` + failedStatePattern + `\+?[ |]+[0-9]+:[0-9]+([ |]|$)`)
)

// untilFile is the local path of the file that ends a watch. It is empty if there is none.
type untilFile string

// readStatus reports whether the file exists. It fails with errRunFailed if the file holds a nonzero integer, a list of numbers with a nonzero status or a failure in words, or may hold one.
// It does not parse *successText again, and sets that after a success, because each removal of a source reads the status.
func (f untilFile) readStatus(successText *string) (hasEnded bool, _ error) {
	if _, err := os.Lstat(string(f)); err != nil {
		return false, nil //nolint:nilerr // the run goes on until the file is seen
	}
	if info, err := os.Stat(string(f)); err != nil || !info.Mode().IsRegular() {
		return true, nil //nolint:nilerr // a directory or a dangling link has no status
	}
	text, err := f.readText()
	if err != nil {
		return true, fmt.Errorf("%w, as far as is known: %w", errRunFailed, err)
	} else if text == *successText {
		return true, nil
	} else if failure := findFailure(text); failure != "" {
		return true, fmt.Errorf("%w: %s holds the status %.20s; what it wrote is saved, and stays unfinished", errRunFailed, f, failure)
	}
	*successText = text
	return true, nil
}

// readText returns the first maxStatusLength bytes, or the whole file if they have a row of sacct.
func (f untilFile) readText() (string, error) {
	file, err := os.Open(string(f))
	if err != nil {
		return "", err
	}
	defer file.Close()
	start, err := io.ReadAll(io.LimitReader(file, maxStatusLength))
	text := strings.TrimPrefix(string(start), "\ufeff")
	if rows, _ := splitSacctRows(text); err != nil || len(rows) == 0 {
		return text, err
	}
	rest, err := io.ReadAll(file)
	return text + string(rest), err
}

// findFailure returns the part of text that reports a failure, or "".
func findFailure(text string) string {
	rows, text := splitSacctRows(text)
	for _, row := range rows {
		if row.state != "COMPLETED" {
			return row.state
		}
	}
	status := strings.Join(strings.Fields(text[:min(len(text), maxStatusLength)]), " ")
	numbers := exitCodeHeaderPattern.ReplaceAllString(trailingDelimiterPattern.ReplaceAllString(status, "$1$2"), "")
	if failurePattern.MatchString(status) || failureTextPattern.MatchString(status) ||
		numberListPattern.MatchString(numbers) && listedFailurePattern.MatchString(timeOfDayPattern.ReplaceAllString(numbers, ":")) {
		return status
	}
	return ""
}

// isEmptyWithWriter reports whether the file is empty and open for writing on this host, as while "sacct > FILE" runs.
func (f untilFile) isEmptyWithWriter() bool {
	path, err := filepath.EvalSymlinks(string(f))
	if info, statErr := os.Stat(path); err != nil || statErr != nil || !info.Mode().IsRegular() || info.Size() > 0 {
		return false
	}
	tree, err := localsource.OpenTree([]string{path}, nil, nil)
	if err != nil {
		return false
	}
	entry, err := tree.Lookup("")
	return err == nil && entry.HasWriter()
}

// isEntry reports whether entry is the file. It is never removed, since a watch that
// is killed at its end would otherwise wait for ever when it is run again.
func (f untilFile) isEntry(entry *localsource.Entry) bool {
	if filepath.Base(string(f)) != filepath.Base(entry.Path) {
		return false
	}
	info, err := os.Lstat(string(f))
	entryInfo, entryErr := os.Lstat(entry.Path)
	return err == nil && entryErr == nil && os.SameFile(info, entryInfo)
}

// runStatus remembers what an until-file has said, which the next job may remove or rewrite. It is safe for concurrent use.
type runStatus struct {
	untilFile

	mutex       sync.Mutex // guards the fields below
	firstSeenAt time.Time
	hasEnded    bool
	failure     error
	successText string
}

// readStatus is that of the until-file, but a failure is final, and a success lasts only as long as the file.
// An empty file with a writer counts as absent for up to untilFileWriterTimeout.
func (s *runStatus) readStatus() (hasEnded bool, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.firstSeenAt.IsZero() {
		if _, err := os.Lstat(string(s.untilFile)); err != nil {
			return false, nil //nolint:nilerr // the run goes on until the file is seen
		}
		s.firstSeenAt = time.Now()
	}
	s.hasEnded = s.hasEnded || time.Since(s.firstSeenAt) >= untilFileWriterTimeout || !s.isEmptyWithWriter()
	if s.hasEnded && s.failure == nil {
		if hasEnded, s.failure = s.untilFile.readStatus(&s.successText); !hasEnded {
			s.failure = fmt.Errorf("%w, as far as is known: %s was removed before the upload had ended, so another job may have begun", errRunFailed, s.untilFile)
		}
	}
	return s.hasEnded, s.failure
}

// hasRunSucceeded reports whether an until-file says so.
func (p *put) hasRunSucceeded() bool {
	if p.watch == nil {
		return false
	}
	hasEnded, err := p.watch.untilFile.readStatus()
	return hasEnded && err == nil
}

// checkRunStatus returns the error of readStatus, if there is a watch.
func (p *put) checkRunStatus() (err error) {
	if p.watch != nil {
		_, err = p.watch.untilFile.readStatus()
	}
	return err
}
