package catalog_test

import (
	"cmp"
	"maps"
	"path"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// This file is the specification of runs and outputs. It knows nothing of the catalog.

// modelFiles maps the relative paths of an output's files to their texts.
type modelFiles map[string]string

// modelVersion is an output, or one part of it.
type modelVersion struct {
	files       modelFiles
	directories map[string]bool // below the output
	changeTime  int

	// Of a staged whole. After a failure, each file of unmerged may be there or in the failed part.
	sealedParts                     map[uint32]bool
	hasFailed                       bool
	needsEveryPart, hasOrdinaryPart bool
	unmerged                        modelFiles
	filledParts                     map[uint32]bool // those that are not empty
	lacksDeclaration                bool

	// Of a version at its path.
	isPublished bool
	receipts    map[string]bool
}

func newModelVersion() *modelVersion {
	return &modelVersion{files: modelFiles{}, directories: map[string]bool{}, sealedParts: map[uint32]bool{}, receipts: map[string]bool{},
		filledParts: map[uint32]bool{}}
}

func (v *modelVersion) countEntries() int { return 1 + len(v.files) + len(v.directories) }

func (v *modelVersion) isSubsetOf(other *modelVersion) bool {
	for name, text := range v.files {
		if other.files[name] != text {
			return false
		}
	}
	for name := range v.directories {
		if !other.directories[name] {
			return false
		}
	}
	return v.countEntries() < other.countEntries()
}

func hasAllKeys[Key comparable, Value any](set, subset map[Key]Value) bool {
	for key := range subset {
		if _, found := set[key]; !found {
			return false
		}
	}
	return true
}

// modelStage holds the unpublished versions of an attempt.
type modelStage struct {
	parts    map[modelPartID]*modelVersion
	wholes   map[string]*modelVersion
	isSealed map[string]bool // by all of several parts
}

type modelPartID struct {
	output string
	part   uint32
}

type modelAttempt struct {
	id          string
	partCount   uint32
	succeeded   map[uint32]bool
	isContested bool
	stage       *modelStage
}

func (a *modelAttempt) isFinished() bool { return len(a.succeeded) == int(max(1, a.partCount)) }

type modelClient struct {
	attempt                *modelAttempt
	part                   uint32
	source                 string
	isInterrupted, isEnded bool
}

// runModel is one run. Its methods return the code with which the catalog must reject a request, or zero.
type runModel struct {
	time     int
	attempts []*modelAttempt // since the run was opened; empty while it is closed
	closed   []*modelAttempt
	clients  []*modelClient
	stages   []*modelStage

	outputs map[string]*modelVersion
	kept    map[string][]modelFiles // as .NAME.~VERSION~
	// Each "NAME/FILE=TEXT" must, or may, be in some .NAME.~incomplete~.
	requiredIncomplete, allowedIncomplete map[string]bool
	isLogUnfinished                       bool
}

func (m *runModel) isOpen() bool { return len(m.attempts) > 0 }

func (m *runModel) endClients(matches func(*modelClient) bool) {
	for _, client := range m.clients {
		client.isEnded = client.isEnded || matches(client)
	}
}

func (m *runModel) hasActiveClient(matches func(*modelClient) bool) bool {
	return slices.ContainsFunc(m.clients, func(client *modelClient) bool {
		return !client.isEnded && !client.isInterrupted && slices.Contains(m.attempts, client.attempt) && matches(client)
	})
}

func (m *runModel) addStage() *modelStage {
	m.stages = append(m.stages, &modelStage{map[modelPartID]*modelVersion{}, map[string]*modelVersion{}, map[string]bool{}})
	return m.stages[len(m.stages)-1]
}

// openClient starts a process. Each attempt ID is used with one partCount.
func (m *runModel) openClient(id string, part, partCount uint32, source string) *modelClient {
	client := &modelClient{part: part, source: source}
	m.endClients(func(other *modelClient) bool {
		return other.source == source && other.part == part && slices.Contains(m.attempts, other.attempt)
	})
	for _, attempt := range slices.Concat(m.closed, m.attempts) {
		if attempt.id == id && partCount > 0 {
			client.attempt = attempt
		}
	}
	switch {
	case slices.Contains(m.attempts, client.attempt):
		m.endClients(func(other *modelClient) bool { return other.attempt == client.attempt && other.part == part })
		m.proveLive(client)
	case client.attempt == nil || partCount == 1 || !client.attempt.isFinished():
		client.attempt = m.beginAttempt(id, partCount)
	}
	m.clients = append(m.clients, client)
	return client
}

func (m *runModel) beginAttempt(id string, partCount uint32) *modelAttempt {
	attempt := &modelAttempt{id: id, partCount: partCount, succeeded: map[uint32]bool{}, stage: m.addStage()}
	if m.isOpen() {
		previous := m.attempts[len(m.attempts)-1]
		isPrevious := func(client *modelClient) bool { return client.attempt == previous }
		if max(previous.partCount, partCount) <= 1 && !m.hasActiveClient(isPrevious) {
			attempt.stage, previous.stage = previous.stage, attempt.stage
			m.endClients(isPrevious)
		}
	}
	m.attempts = append(m.attempts, attempt)
	return attempt
}

func areModelRivals(a, b *modelAttempt) bool { return a != b && (a.partCount == 0 || b.partCount == 0) }

// proveLive takes a client that is known to have outlived the start of every attempt so far.
func (m *runModel) proveLive(client *modelClient) {
	if slices.Contains(m.attempts, client.attempt) {
		last := m.attempts[len(m.attempts)-1]
		last.isContested = last.isContested || areModelRivals(last, client.attempt) && !last.isFinished()
	}
}

func (m *runModel) getRunState(client *modelClient) pb.RunState {
	switch attempt := client.attempt; {
	case !slices.Contains(m.attempts, attempt):
		return pb.RunState_RUN_STATE_CLOSED
	case attempt != m.attempts[len(m.attempts)-1] || attempt.isContested:
		return pb.RunState_RUN_STATE_CONTESTED
	case m.hasActiveClient(func(other *modelClient) bool { return areModelRivals(other.attempt, attempt) }):
		return pb.RunState_RUN_STATE_WAITING
	default:
		return pb.RunState_RUN_STATE_OPEN
	}
}

func (m *runModel) checkChange(client *modelClient) connect.Code {
	switch {
	case client.attempt.succeeded[client.part]:
		return connect.CodeFailedPrecondition
	case m.getRunState(client) == pb.RunState_RUN_STATE_CLOSED:
		return connect.CodeAborted
	default:
		return 0
	}
}

func (c *modelClient) getPart(output string) *modelVersion {
	return c.attempt.stage.parts[modelPartID{output, c.part}]
}

// stageFile deletes the file if text is empty.
func (m *runModel) stageFile(client *modelClient, output, name, text string) connect.Code {
	if code := m.checkChange(client); code != 0 {
		return code
	}
	stage, own := client.attempt.stage, client.getPart(output)
	if whole := stage.wholes[output]; whole != nil && whole.sealedParts[client.part] {
		whole.hasFailed = true
	}
	if text == "" {
		if own != nil && own.files[name] != "" {
			delete(own.files, name)
			own.changeTime = m.time
		}
		return 0
	} else if own == nil {
		own = newModelVersion()
		stage.parts[modelPartID{output, client.part}] = own
	}
	if own.files[name], own.changeTime = text, m.time; path.Dir(name) != "." {
		own.directories[path.Dir(name)] = true
	}
	return 0
}

func (m *runModel) sealOutput(client *modelClient, output string, needsEveryPart, lacksDeclaration bool) (pb.OutputState, connect.Code) {
	attempt, own := client.attempt, client.getPart(output)
	if state := m.getRunState(client); state == pb.RunState_RUN_STATE_WAITING || state == pb.RunState_RUN_STATE_CONTESTED {
		return pb.OutputState_OUTPUT_STATE_BLOCKED, 0
	} else if code := m.checkChange(client); code != 0 && (own != nil || !attempt.succeeded[client.part]) {
		return 0, code
	}
	whole := attempt.stage.wholes[output]
	switch {
	case attempt.partCount <= 1 && own != nil:
		own.lacksDeclaration = lacksDeclaration
		state := m.publishVersion(output, own, false)
		if state != pb.OutputState_OUTPUT_STATE_FAILED {
			delete(attempt.stage.parts, modelPartID{output, 0})
		}
		return state, 0
	case attempt.partCount <= 1 && m.outputs[output] != nil && m.outputs[output].isPublished:
		return pb.OutputState_OUTPUT_STATE_PUBLISHED, 0
	case attempt.stage.isSealed[output] && own != nil:
		return pb.OutputState_OUTPUT_STATE_FAILED, 0
	case attempt.stage.isSealed[output]:
		return pb.OutputState_OUTPUT_STATE_PUBLISHED, 0
	case attempt.partCount <= 1:
		return 0, connect.CodeNotFound
	case own == nil && whole == nil:
		return pb.OutputState_OUTPUT_STATE_FAILED, 0
	case whole == nil:
		whole = newModelVersion()
		attempt.stage.wholes[output] = whole
	}
	if !whole.hasFailed && !whole.sealedParts[client.part] && !attempt.succeeded[client.part] {
		whole.lacksDeclaration = whole.lacksDeclaration || own != nil && lacksDeclaration
		whole.needsEveryPart, whole.hasOrdinaryPart = whole.needsEveryPart || needsEveryPart, whole.hasOrdinaryPart || !needsEveryPart
		m.mergePart(client, output, whole)
	}
	return m.publishIfSealed(attempt, output), 0
}

func (m *runModel) mergePart(client *modelClient, output string, whole *modelVersion) {
	own := client.getPart(output)
	if own == nil {
		whole.sealedParts[client.part], whole.hasOrdinaryPart = true, true
		return
	}
	whole.changeTime = m.time
	for name, text := range own.files {
		if other := whole.files[name]; other != "" && other != text {
			whole.hasFailed, whole.unmerged, own.unmerged, own.files = true, own.files, own.files, modelFiles{}
			return
		}
	}
	maps.Copy(whole.files, own.files)
	maps.Copy(whole.directories, own.directories)
	whole.sealedParts[client.part], whole.filledParts[client.part] = true, true
	delete(client.attempt.stage.parts, modelPartID{output, client.part})
}

func (m *runModel) publishIfSealed(attempt *modelAttempt, output string) pb.OutputState {
	whole := attempt.stage.wholes[output]
	if whole.hasFailed {
		return pb.OutputState_OUTPUT_STATE_FAILED
	}
	for part := range attempt.partCount {
		isEmpty := attempt.succeeded[part] && attempt.stage.parts[modelPartID{output, part}] == nil && !whole.needsEveryPart
		if !whole.sealedParts[part] && !isEmpty || whole.hasOrdinaryPart && whole.needsEveryPart {
			return pb.OutputState_OUTPUT_STATE_SEALED
		}
	}
	state := m.publishVersion(output, whole, len(whole.filledParts) < int(attempt.partCount))
	switch state {
	case pb.OutputState_OUTPUT_STATE_FAILED:
		whole.hasFailed = true
	case pb.OutputState_OUTPUT_STATE_SEALED:
		whole.needsEveryPart = true
	default:
		delete(attempt.stage.wholes, output)
		attempt.stage.isSealed[output] = true
	}
	return state
}

func (m *runModel) publishVersion(output string, version *modelVersion, hasEmptyPart bool) pb.OutputState {
	replaced := cmp.Or(m.outputs[output], newModelVersion())
	hasDrop := !hasAllKeys(version.files, replaced.files) || !hasAllKeys(version.directories, replaced.directories)
	coversParts := !hasEmptyPart || len(replaced.filledParts) > 0 && hasAllKeys(version.filledParts, replaced.filledParts)
	switch isDeclared := replaced.isPublished && !version.lacksDeclaration && coversParts; {
	case replaced.isPublished && version.isSubsetOf(replaced):
		return pb.OutputState_OUTPUT_STATE_SUBSET
	case hasDrop && !isDeclared && hasEmptyPart:
		return pb.OutputState_OUTPUT_STATE_SEALED
	case hasDrop && !isDeclared && replaced.isPublished:
		return pb.OutputState_OUTPUT_STATE_FAILED
	case len(replaced.receipts) > 0 || hasDrop && !isDeclared && len(replaced.files) > 0:
		m.kept[output] = append(m.kept[output], replaced.files)
	}
	m.outputs[output], version.isPublished, version.changeTime = version, true, m.time
	return pb.OutputState_OUTPUT_STATE_PUBLISHED
}

func (m *runModel) finishRun(client *modelClient) (pb.RunState, connect.Code) {
	attempt, state := client.attempt, m.getRunState(client)
	if state == pb.RunState_RUN_STATE_CLOSED && !attempt.succeeded[client.part] {
		return 0, connect.CodeAborted
	} else if state != pb.RunState_RUN_STATE_OPEN {
		return state, 0
	}
	if attempt.succeeded[client.part] = true; !attempt.isFinished() {
		return state, 0
	}
	for output := range attempt.stage.wholes {
		m.publishIfSealed(attempt, output)
	}
	m.endClients(func(other *modelClient) bool {
		return other.attempt != attempt && slices.Contains(m.attempts, other.attempt)
	})
	m.closeRun()
	return pb.RunState_RUN_STATE_CLOSED, 0
}

func (m *runModel) abortRun() {
	m.endClients(func(*modelClient) bool { return true })
	m.closeRun()
}

func (m *runModel) closeRun() {
	for _, stage := range m.stages {
		for id, version := range stage.parts {
			m.keepIncomplete(id.output, version)
		}
		for output, version := range stage.wholes {
			m.keepIncomplete(output, version)
		}
		clear(stage.parts)
		clear(stage.wholes)
	}
	m.closed, m.attempts, m.stages, m.isLogUnfinished = append(m.closed, m.attempts...), nil, nil, false
}

func (m *runModel) keepIncomplete(output string, version *modelVersion) {
	published := m.outputs[output]
	if published != nil && published.isPublished && published.changeTime > version.changeTime && len(version.unmerged) == 0 {
		return
	}
	isCertain := len(version.unmerged) == 0 || published == nil || !published.isPublished
	for _, files := range []modelFiles{version.files, version.unmerged} {
		for name, text := range files {
			file := output + "/" + name + "=" + text
			m.allowedIncomplete[file] = true
			m.requiredIncomplete[file] = m.requiredIncomplete[file] || isCertain && version.unmerged[name] == ""
		}
	}
}

// removeFile is an rm inside the version at an output's path.
func (m *runModel) removeFile(output, name string) {
	version := m.outputs[output]
	version.isPublished = false
	delete(version.files, name)
	delete(version.receipts, name)
}
