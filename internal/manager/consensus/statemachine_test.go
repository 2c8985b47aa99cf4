package consensus

import (
	"cmp"
	"encoding/json"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// testState is an append-only list of distinct commands.
type testState struct {
	Index    uint64
	Commands []string
}

func (s testState) AppliedIndex() uint64 { return s.Index }
func (s testState) Close() error         { return nil }

func (s testState) WriteTo(destination io.Writer) (int64, error) {
	return 0, json.NewEncoder(destination).Encode(s)
}

// A part of a testState is the encoding of one with up to testPartCommands of its commands.
const testPartCommands = 16

func (s testState) CountParts() int  { return 1 + len(s.Commands)/testPartCommands }
func (testState) VerifyParts() error { return nil }

func (s testState) WritePart(index int, destination io.Writer) error {
	s.Commands = s.Commands[index*testPartCommands : min((index+1)*testPartCommands, len(s.Commands))]
	_, err := s.WriteTo(destination)
	return err
}

// testStateMachine returns each command's offset in the list.
type testStateMachine struct {
	mutex           sync.Mutex
	current, synced testState
	applyDelay      atomic.Int64 // nanoseconds for each entry
}

func (m *testStateMachine) getState() testState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.current
}

// cloneSynced returns what a power loss would leave.
func (m *testStateMachine) cloneSynced() *testStateMachine {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := testState{Index: m.synced.Index, Commands: slices.Clone(m.synced.Commands)}
	return &testStateMachine{current: state, synced: state}
}

func (m *testStateMachine) AppliedIndex() uint64        { return m.getState().Index }
func (m *testStateMachine) Snapshot() (Snapshot, error) { return m.getState(), nil }

func (*testStateMachine) Decode([]byte) any { return nil }

func (m *testStateMachine) Apply(entries []Entry) ([]any, error) {
	for range entries {
		time.Sleep(time.Duration(m.applyDelay.Load()))
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	results := make([]any, len(entries))
	for i, entry := range entries {
		m.current.Index = entry.Index
		command := string(entry.Command)
		if command != "" && !slices.Contains(m.current.Commands, command) {
			m.current.Commands = append(m.current.Commands, command)
		}
		results[i] = slices.Index(m.current.Commands, command)
	}
	return results, nil
}

func (m *testStateMachine) Sync() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.synced = m.current
	return nil
}

func (m *testStateMachine) Restore(source io.Reader) error {
	var state testState
	if err := json.NewDecoder(source).Decode(&state); err != nil {
		return err
	}
	m.replaceState(state)
	return nil
}

func (m *testStateMachine) Install(partPaths []string) error {
	var state testState
	for _, path := range partPaths {
		var part testState
		data, err := os.ReadFile(path)
		if err := cmp.Or(err, json.Unmarshal(data, &part)); err != nil {
			return err
		}
		state = testState{Index: part.Index, Commands: append(state.Commands, part.Commands...)}
	}
	m.replaceState(state)
	return nil
}

func (m *testStateMachine) replaceState(state testState) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.current, m.synced = state, state
}
