package upload

import (
	"errors"
	"fmt"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

var errUndetectableWriters = errors.New("the files whose writers cannot be detected, as on a shared file system, on overlayfs or of another user")

// checkRemovalRules returns why a saved source must stay, whatever its content, or nil. isSignaled means that the job has said that
// the entry is complete. Age alone does not tell a writer that has ended from one that pauses.
func checkRemovalRules(entry *localsource.Entry, isSignaled bool) error {
	if err := entry.CheckNotBehindLink(); err != nil || isSignaled || entry.CanDetectWriters() {
		return err
	}
	return errUndetectableWriters
}

// passesRemovalRules is checkRemovalRules, and sends one notice for each distinct error.
func (p *pipeline) passesRemovalRules(entry *localsource.Entry, isSignaled bool) bool {
	err := checkRemovalRules(entry, isSignaled)
	if errors.Is(err, errUndetectableWriters) {
		p.sendKeepNotice(err.Error(), fmt.Sprintf(`kept %v, such as %s; once their writers have ended, remove them with "--watch --until-file ." added to the same put`, err, entry.Path))
	} else if err != nil {
		p.sendKeepNotice(err.Error(), "kept "+err.Error())
	}
	return err == nil
}

// mustDeferRemovals reports whether a watch must leave all sources to its last pass: a file may not be saved under its other path yet.
func (p *pipeline) mustDeferRemovals() bool {
	const message = "keeping all sources until the run ends, because one argument contains another, or a directory has two paths"
	if p.tree.HasOverlappingSources() {
		p.sendKeepNotice(message, message)
	}
	return p.tree.HasOverlappingSources()
}

func (p *pipeline) sendKeepNotice(reason, message string) {
	if _, isReported := p.removals.reportedReasons.LoadOrStore(reason, nil); !isReported {
		p.sendNotice(message)
	}
}
