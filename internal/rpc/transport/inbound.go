package transport

import (
	"cmp"
	"container/list"
	"context"
	"net"
	"sync"
	"time"
)

const (
	// One in newSlotDivisor connections is kept for those that have not sent a request yet, since only that tells who the caller is.
	newSlotDivisor = 8
	// minHandshakeTime is how long a new connection is safe from being closed for a newer one.
	minHandshakeTime = 500 * time.Millisecond
	// backlogDrainTime is how long the listen backlog may still be full after the table was.
	backlogDrainTime = 10 * time.Second
)

// inboundTable bounds a server's connections without ever making the cluster's own traffic wait
// behind clients. When it is full, whoever holds the most connections gives one up.
type inboundTable struct {
	maxCount int

	mutex sync.Mutex
	// fresh holds the connections that have sent no request, by source address.
	// clients holds the others by caller, except those of essential callers, which are never closed.
	fresh, clients connectionGroups
	count          int
	freshCount     int
	lastFullAt     time.Time
}

// connectionGroups maps an owner to its *inboundConn values, least recently used first.
type connectionGroups map[string]*list.List

// inboundConn is an accepted connection. The table's mutex guards its fields.
type inboundConn struct {
	net.Conn
	table      *inboundTable
	acceptedAt time.Time
	ctx        context.Context // ends with Close
	cancel     context.CancelFunc

	isAdmitted, isClosed bool
	requestCount         int
	owner                string
	element              *list.Element // in fresh or clients, or nil
}

func newInboundTable(maxCount int) *inboundTable {
	return &inboundTable{maxCount: maxCount, fresh: connectionGroups{}, clients: connectionGroups{}}
}

func (g connectionGroups) addConn(owner string, conn *inboundConn) {
	if g[owner] == nil {
		g[owner] = list.New()
	}
	conn.owner, conn.element = owner, g[owner].PushBack(conn)
}

func (g connectionGroups) removeConn(conn *inboundConn) {
	if conn.element == nil {
		return
	}
	g[conn.owner].Remove(conn.element)
	if g[conn.owner].Len() == 0 {
		delete(g, conn.owner)
	}
	conn.element = nil
}

func (g connectionGroups) countConns(owner string) int {
	if g[owner] == nil {
		return 0
	}
	return g[owner].Len()
}

// findVictim returns the least recently used connection that satisfies condition, of the owner with the most connections that has one.
func (g connectionGroups) findVictim(condition func(*inboundConn) bool) (victim *inboundConn) {
	for _, conns := range g {
		if victim != nil && conns.Len() <= g.countConns(victim.owner) {
			continue
		}
		for element := conns.Front(); element != nil; element = element.Next() {
			if conn := element.Value.(*inboundConn); condition(conn) {
				victim = conn
				break
			}
		}
	}
	return victim
}

// addConn takes in an accepted socket. If the table is full, it first waits until a fresh connection leaves or may be closed.
func (t *inboundTable) addConn(socket net.Conn) *inboundConn {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for t.count >= t.maxCount {
		t.lastFullAt = time.Now()
		victim := t.fresh.findVictim(func(*inboundConn) bool { return true })
		if victim != nil && time.Since(victim.acceptedAt) >= minHandshakeTime {
			t.evictConn(victim)
			continue
		}
		t.mutex.Unlock()
		time.Sleep(time.Millisecond)
		t.mutex.Lock()
	}
	conn := &inboundConn{Conn: socket, table: t, acceptedAt: time.Now()}
	conn.ctx, conn.cancel = context.WithCancel(context.Background())
	t.fresh.addConn(getHost(socket.RemoteAddr().String()), conn)
	t.count++
	t.freshCount++
	return conn
}

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return cmp.Or(host, address)
}

// beginRequest reports whether the connection may stay open. If so, the caller must call endRequest.
func (c *inboundConn) beginRequest(caller string, isEssential bool) bool {
	t := c.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !c.isAdmitted && (c.isClosed || !t.admitConn(c, caller, isEssential)) {
		return false
	}
	c.requestCount++
	return true
}

func (c *inboundConn) endRequest() {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	c.requestCount--
	if c.element != nil {
		c.table.clients[c.owner].MoveToBack(c.element)
	}
}

// admitConn makes room by closing an idle connection, or else a busy one of a caller who has more than a fair share.
func (t *inboundTable) admitConn(conn *inboundConn, caller string, isEssential bool) bool {
	if t.count-t.freshCount >= t.maxCount-max(1, t.maxCount/newSlotDivisor) {
		victim := t.clients.findVictim(func(other *inboundConn) bool { return other.requestCount == 0 })
		if victim == nil {
			victim = t.clients.findVictim(func(other *inboundConn) bool {
				return isEssential || t.clients.countConns(other.owner) > t.clients.countConns(caller)+1
			})
		}
		if victim == nil {
			return false
		}
		t.evictConn(victim)
	}
	t.fresh.removeConn(conn)
	t.freshCount--
	conn.isAdmitted = true
	if !isEssential {
		t.clients.addConn(caller, conn)
	}
	return true
}

func (t *inboundTable) evictConn(conn *inboundConn) {
	t.forgetConn(conn)
	_ = conn.Conn.Close() // its server goroutine sees the failure and ends
}

func (t *inboundTable) forgetConn(conn *inboundConn) {
	if conn.isClosed {
		return
	}
	conn.isClosed = true
	t.count--
	if conn.isAdmitted {
		t.clients.removeConn(conn)
	} else {
		t.fresh.removeConn(conn)
		t.freshCount--
	}
}

func (c *inboundConn) Close() error {
	defer c.cancel()
	err := c.Conn.Close()
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	c.table.forgetConn(c)
	return err
}

type inboundListener struct {
	net.Listener
	table *inboundTable
}

func (l inboundListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &bulkConn{Conn: l.table.addConn(socket)}, nil
}
