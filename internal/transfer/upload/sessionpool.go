package upload

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// sessionIdleTimeout is how long a shared session waits for another stream. Readers that follow its
// root wait as long before they finish.
const sessionIdleTimeout = 500 * time.Millisecond

// sessionPool lets the short streams with the same policy share a session.
type sessionPool struct {
	ctx     context.Context
	cluster session.Cluster
	open    sync.WaitGroup // counts the sessions that are not closed

	mutex    sync.Mutex
	sessions []*sharedSession
}

type sharedSession struct {
	policy    string
	opened    chan struct{} // closed once session and openErr are final
	session   *session.Session
	openErr   error
	busyPaths map[string]bool
	hasFailed bool // a failed file may have left extents and a reservation behind
	idleTimer *time.Timer
}

func (s *sharedSession) getSession() (*session.Session, error) {
	<-s.opened
	return s.session, s.openErr
}

// withSession calls writeFile with a session in which no other caller is writing path.
func (p *sessionPool) withSession(options session.Options, path string, writeFile func(*session.Session) error) error {
	deadline := time.Now().Add(p.cluster.Timeout)
	shared := p.acquire(options, path)
	s, err := shared.getSession()
	if connect.CodeOf(err) == connect.CodeUnavailable && time.Now().Before(deadline) { // the timeout was that of an earlier caller
		p.release(shared, path, true)
		shared = p.acquire(options, path)
		select {
		case <-shared.opened:
			s, err = shared.getSession()
		case <-time.After(time.Until(deadline)):
		}
	}
	if err == nil {
		err = writeFile(s)
	}
	p.release(shared, path, err != nil)
	return err
}

func (p *sessionPool) acquire(options session.Options, path string) *sharedSession {
	policy := fmt.Sprint(options.Policy)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, shared := range p.sessions {
		// A timer that cannot be stopped is already closing its session.
		if shared.policy == policy && !shared.hasFailed && !shared.busyPaths[path] && (len(shared.busyPaths) > 0 || shared.idleTimer.Stop()) {
			shared.busyPaths[path] = true
			return shared
		}
	}
	shared := &sharedSession{policy: policy, busyPaths: map[string]bool{path: true}, opened: make(chan struct{})}
	go func() {
		defer close(shared.opened)
		shared.session, shared.openErr = session.Open(p.ctx, p.cluster, options)
	}()
	p.sessions = append(p.sessions, shared)
	p.open.Add(1)
	return shared
}

func (p *sessionPool) release(shared *sharedSession, path string, hasFailed bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	shared.hasFailed = shared.hasFailed || hasFailed
	delete(shared.busyPaths, path)
	if len(shared.busyPaths) == 0 {
		shared.idleTimer = time.AfterFunc(sessionIdleTimeout, func() { p.closeSession(shared) })
	}
}

func (p *sessionPool) closeSession(shared *sharedSession) {
	defer p.open.Done()
	p.mutex.Lock()
	p.sessions = slices.DeleteFunc(p.sessions, func(other *sharedSession) bool { return other == shared })
	p.mutex.Unlock()
	if s, err := shared.getSession(); err == nil {
		_ = s.Close(session.Dropped)
	}
}

// close closes the idle sessions at once, and waits for all.
func (p *sessionPool) close() {
	p.mutex.Lock()
	for _, shared := range p.sessions {
		if len(shared.busyPaths) == 0 && shared.idleTimer.Stop() {
			go p.closeSession(shared)
		}
	}
	p.mutex.Unlock()
	p.open.Wait()
}
