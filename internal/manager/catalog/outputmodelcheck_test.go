package catalog_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

var outputSeedCount = flag.Int("output-seeds", 24, "seeds of TestRunsFollowTheirModel")

var (
	modelOutputNames = []string{"chk", "plt"}
	modelFileNames   = []string{"Header", "cell", "level/a", "level/b"}
)

// runChecker sends the same random requests to a catalog and to a runModel.
type runChecker struct {
	session
	model      *runModel
	random     *rand.Rand
	publishers map[*modelClient]publisher
	history    []string
	// previous is what the outputs' paths held before the request.
	previous map[string]modelFiles
	// coverage counts the results that the model has predicted.
	coverage map[string]int
}

func TestRunsFollowTheirModel(t *testing.T) {
	coverage := map[string]int{}
	for seed := range *outputSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			catalog.SetMaxStepEntries(t, []int{1, 3, 2048}[seed%3])
			c := &runChecker{
				session: startSession(t), random: rand.New(rand.NewPCG(uint64(seed), 0)), publishers: map[*modelClient]publisher{}, coverage: coverage,
				model: &runModel{
					outputs: map[string]*modelVersion{}, kept: map[string][]modelFiles{},
					requiredIncomplete: map[string]bool{}, allowedIncomplete: map[string]bool{},
				},
			}
			defer func() {
				if t.Failed() {
					t.Log(strings.Join(c.history, "\n"))
				}
			}()
			c.openClient()
			for ; c.model.time < 250; c.model.time++ {
				c.previous = c.getExpectedOutputs()
				c.sendRandomRequest()
				c.checkState()
			}
		})
	}
	t.Log(coverage)
}

func (c *runChecker) record(format string, args ...any) {
	c.history = append(c.history, fmt.Sprintf(format, args...))
}

func (c *runChecker) requireCode(expected connect.Code, err error) {
	c.t.Helper()
	if expected == 0 {
		require.NoError(c.t, err)
	} else {
		requireErrorCode(c.t, expected, err)
	}
}

// openClient restarts a part of a recent attempt, or begins another. The catalog remembers only a few.
func (c *runChecker) openClient() {
	attempts := slices.Concat(c.model.closed, c.model.attempts)
	id, partCount := fmt.Sprint("job", len(attempts)), chooseElement(c.random, []uint32{0, 0, 1, 2, 2, 3})
	if recent := attempts[max(0, len(attempts)-2):]; len(recent) > 0 && (c.random.IntN(3) > 0 || len(c.model.attempts) > 5) {
		attempt := recent[max(c.random.IntN(len(recent)), c.random.IntN(len(recent)))]
		id, partCount = attempt.id, attempt.partCount
	}
	if len(c.model.attempts) > 6 {
		c.abort()
	}
	for part := range max(1, partCount) {
		if c.random.IntN(4) == 0 && len(c.model.clients) > 0 {
			continue
		}
		source := fmt.Sprint("disk", c.random.IntN(2), "-", part)
		client := c.model.openClient(id, part, partCount, source)
		c.record("client %d opens %s %d/%d from %s", len(c.model.clients)-1, id, part, partCount, source)
		p := c.startPublisher("/run", source, &pb.RunRequest{AttemptId: []byte(id), Part: part, PartCount: partCount, IsWatch: true})
		require.Equal(c.t, c.model.getRunState(client), p.opened.GetRun().GetState())
		p.afterStep = c.checkOutputsAreWhole
		c.publishers[client] = p
	}
}

func (c *runChecker) abort() {
	c.record("abort")
	if err := c.abortRun("/run"); c.model.isOpen() {
		require.NoError(c.t, err)
	}
	c.model.abortRun()
}

func (c *runChecker) sendRandomRequest() {
	clients := c.model.clients
	index := max(0, len(clients)-1-min(c.random.IntN(4), c.random.IntN(6)))
	client, output, name := clients[index], chooseElement(c.random, modelOutputNames), chooseElement(c.random, modelFileNames)
	choice, p, atPath := c.random.IntN(100), c.publishers[client], c.model.outputs[output]
	switch {
	case choice < 5 || choice < 40 && (client.isEnded || !c.model.isOpen()):
		c.openClient()
	case choice == 40 && c.random.IntN(2) == 0:
		c.abort()
	case choice == 41 && atPath != nil && atPath.files[name] != "":
		c.record("rm %s/%s", output, name)
		c.model.removeFile(output, name)
		require.NoError(c.t, c.removeTree("/run/"+output+"/"+name))
	case client.isEnded:
		requireErrorCode(c.t, connect.CodeAborted, p.sendHeartbeat(false))
	case choice < 10 || choice < 30 && client.attempt != c.model.attempts[len(c.model.attempts)-1]:
		c.record("client %d is interrupted", index)
		client.isInterrupted = true
		p.closeUpload(true)
	case client.isInterrupted && choice < 90:
	default:
		client.isInterrupted = false
		require.NoError(c.t, p.sendHeartbeat(false))
		c.record("client %d, %s/%s:", index, output, name)
		c.sendClientRequest(client, output, name)
	}
}

func (c *runChecker) sendClientRequest(client *modelClient, output, name string) {
	p, path, atPath := c.publishers[client], "/run/"+output, c.model.outputs[output]
	switch choice := c.random.IntN(100); {
	case choice < 45:
		text := chooseElement(c.random, []string{"a", "a", "a", "a", "b"})
		c.record("  stage %s", text)
		update := newTextUpdate(p.getStagedPath(path)+"/"+name, text)
		c.requireCode(c.model.stageFile(client, output, name, text), getResultError(p.saveFile(update)))
	case choice < 49:
		c.record("  discard")
		update := &pb.FileUpdate{Path: []byte(p.getStagedPath(path) + "/" + name), DiscardsStaged: true}
		c.requireCode(c.model.stageFile(client, output, name, ""), getResultError(p.saveFile(update)))
	case choice < 83:
		c.sealOutput(client, output)
	case choice < 88:
		c.record("  finish")
		expected, code := c.model.finishRun(client)
		status, _, err := p.tryFinish()
		c.requireCode(code, err)
		require.Equal(c.t, expected, status.GetState())
		c.coverage[expected.String()]++
	case choice < 90 && c.model.getRunState(client) == pb.RunState_RUN_STATE_CONTESTED:
		c.record("  prove live")
		c.model.proveLive(client)
		require.NoError(c.t, p.sendHeartbeat(true))
	case choice < 96 && atPath != nil && atPath.files[name] != "":
		c.record("  receipt")
		atPath.receipts[name] = true
		require.NoError(c.t, getResultError(p.requestReceipt(path+"/"+name)))
	default:
		c.record("  log")
		code := c.model.checkChange(client)
		c.model.isLogUnfinished = c.model.isLogUnfinished || code == 0
		c.requireCode(code, getResultError(p.saveFile(newTextUpdate("/run/log", "log"))))
	}
}

func (c *runChecker) sealOutput(client *modelClient, output string) {
	seal := &pb.Seal{NeedsEveryPart: c.random.IntN(10) == 0, Declaration: bySignal}
	if c.model.time%4 == 0 {
		seal.Declaration = undeclared
	}
	if own := client.getPart(output); own != nil {
		seal.EntryCount, seal.ByteCount = int64(own.countEntries()), int64(len(own.files))*catalogtest.ExtentLength
	}
	expected, code := c.model.sealOutput(client, output, seal.GetNeedsEveryPart(), seal.GetDeclaration() == undeclared)
	c.record("  seal %v, expecting %v", seal, expected)
	result, err := c.publishers[client].trySeal("/run/"+output, seal)
	c.requireCode(code, err)
	require.Equal(c.t, expected, result.GetState())
	c.coverage[expected.String()]++
}

func (c *runChecker) getExpectedOutputs() map[string]modelFiles {
	outputs := map[string]modelFiles{}
	for name, version := range c.model.outputs {
		if len(version.files) > 0 {
			outputs[name] = maps.Clone(version.files)
		}
	}
	return outputs
}

// readOutputs returns the files of each directory that a listing of the run shows.
func (c *runChecker) readOutputs() map[string]modelFiles {
	outputs := map[string]modelFiles{}
	for _, file := range c.listTexts("/run") {
		if output, rest, isBelow := strings.Cut(file, "/"); isBelow {
			if outputs[output] == nil {
				outputs[output] = modelFiles{}
			}
			name, text, _ := strings.Cut(rest, "=")
			outputs[output][name] = text
		}
	}
	return outputs
}

// checkOutputsAreWhole is called between the commands of one request.
func (c *runChecker) checkOutputsAreWhole() {
	actual, next := c.readOutputs(), c.getExpectedOutputs()
	for _, name := range modelOutputNames {
		require.Contains(c.t, []modelFiles{c.previous[name], next[name]}, actual[name], name)
	}
}

var keptNamePattern = regexp.MustCompile(`^\.(\w+)\.~(incomplete)?.*~$`)

func (c *runChecker) checkState() {
	actual, kept, incomplete := c.readOutputs(), map[string][]modelFiles{}, map[string]bool{}
	for directory, files := range actual {
		match := keptNamePattern.FindStringSubmatch(directory)
		if match == nil {
			continue
		} else if delete(actual, directory); match[2] == "" {
			kept[match[1]] = append(kept[match[1]], files)
			continue
		}
		for name, text := range files {
			incomplete[match[1]+"/"+name+"="+text] = true
		}
	}
	require.Equal(c.t, c.getExpectedOutputs(), actual)
	for name, version := range c.model.outputs {
		require.ElementsMatch(c.t, c.model.kept[name], kept[name])
		require.Equal(c.t, version.isPublished, c.getEntry("/run/"+name).GetOutputPath() != "", name)
	}
	for file := range incomplete {
		require.True(c.t, c.model.allowedIncomplete[file], file)
	}
	for file, isRequired := range c.model.requiredIncomplete {
		require.True(c.t, incomplete[file] || !isRequired, file)
	}
	c.checkRun()
	for client, p := range c.publishers {
		if !client.isEnded {
			c.checkStagedOutputs(client, p)
		}
	}
}

func (c *runChecker) checkRun() {
	view := c.OpenLocalView()
	defer view.Close()
	marks, err := view.NewAccess(nil).ListMarksAt("/run")
	require.NoError(c.t, err)
	require.Equal(c.t, c.model.isOpen(), len(marks) > 0, "the run is unfinished")
	log, _, err := view.GetEntry("/run/log")
	require.NoError(c.t, err)
	_, isUnfinished, err := view.GetRunMark(log)
	require.NoError(c.t, err)
	require.Equal(c.t, c.model.isLogUnfinished, isUnfinished, "the log is unfinished")
	if !c.model.isOpen() {
		require.False(c.t, slices.ContainsFunc(listEntries(c.t, view), catalog.Entry.IsStagingDirectory), "a closed run has staged data")
	}
	require.NoError(c.t, view.CheckOutputs())
}

func (c *runChecker) checkStagedOutputs(client *modelClient, p publisher) {
	expected, actual := map[string]bool{}, map[string]bool{}
	for _, output := range modelOutputNames {
		if own := client.getPart(output); own != nil || client.attempt.stage.wholes[output] != nil {
			expected["/run/"+output] = own != nil
		}
	}
	for _, output := range p.listStagedOutputs() {
		require.NotContains(c.t, actual, string(output.GetPath()))
		actual[string(output.GetPath())] = output.GetHasOwnEntry()
	}
	require.Equal(c.t, expected, actual)
}
