package upload

import (
	"context"
	"errors"
	"math/big"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
)

func TestPagesAreYieldedInOrderUntilTheFirstError(t *testing.T) {
	errFailed := errors.New("the page failed")
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			items := random.Perm(100 * maxPageEntries)
			failedIndex := random.IntN(2*len(items)) / maxPageEntries * maxPageEntries
			processPage := func(_ context.Context, page []int) ([]int, error) {
				if time.Sleep(time.Duration(page[0])); failedIndex < len(items) && page[0] == items[failedIndex] {
					return nil, errFailed
				}
				return page, nil
			}
			var yielded []int
			var lastErr error
			for item, err := range mapPages(t.Context(), slices.Values(items), func(item int) int64 { return int64(item) << (seed % 2) }, processPage) {
				if lastErr = err; err == nil {
					yielded = append(yielded, item)
				}
			}
			require.True(t, slices.Equal(items[:min(failedIndex, len(items))], yielded))
			require.Equal(t, failedIndex < len(items), errors.Is(lastErr, errFailed))
		})
	}
}

func TestDeclarationsNameOnlyWhatIsMissingAndConfirmOnlyBelowMarks(t *testing.T) {
	d, unchanged := newDeclarations(map[string]bool{}), comparison{saved: &savedEntry{}}
	for _, relativePath := range []string{"", "old", "old/deep"} {
		d.addDirectory(relativePath, &sourceFile{comparison: unchanged}, true)
	}
	d.addFile("old/saved", true)
	d.addFile("old/deep/new", false)
	d.addDirectory("empty", &sourceFile{}, true)
	d.addDirectory("marked", &sourceFile{comparison: comparison{saved: &savedEntry{}, isMarked: true}}, true)
	d.addFile("marked/saved", true)
	d.withdrawFile("marked/gone", false)
	var lines []string
	for _, directory := range d.ordered {
		lines = append(lines, strings.Join(slices.Concat([]string{directory.relativePath + ":"}, directory.Names, []string{"|"}, directory.ConfirmedNames, []string{"|"}, directory.WithdrawnNames), " "))
	}
	require.Equal(t, []string{": old/ empty/ | |", "old: deep/ | |", "old/deep: new | |", "empty: | |", "marked: | saved | gone ./gone"}, lines)
}

func TestRegisteredExtentsLeaveOnlyTheirDigestsInMemory(t *testing.T) {
	source := &sourceFile{sent: &sentExtents{}}
	extent := &replicate.Extent{Offset: 0, Length: 64, Digest: exnode.Digest{1}}
	reference := weak.Make(extent)
	source.newBatch([]*replicate.Extent{extent}, func(int64) {}).OnRegistered()
	source.newBatch([]*replicate.Extent{{Offset: 64, Length: 1, Digest: exnode.Digest{2}}}, nil)
	runtime.GC()
	require.Nil(t, reference.Value())
	var listed []exnode.Extent
	for extent, err := range source.sent.listExtents {
		require.NoError(t, err)
		listed = append(listed, extent)
	}
	require.Equal(t, []exnode.Extent{{Length: 64, Digest: exnode.Digest{1}}, {Offset: 64, Length: 1, Digest: exnode.Digest{2}}}, listed)
}

func isStatus(text string) bool {
	number, _ := strconv.Atoi(text)
	return number > 0 && number < 1000 && strconv.Itoa(number) == text
}

// isSacctField reports whether field is a heading, a rule, a job ID, a status or the state COMPLETED.
func isSacctField(field string) bool {
	jobID, step, hasStep := strings.Cut(field, ".")
	step = strings.TrimSuffix(step, "+")
	isStep := step != "" && strings.Trim(step, "0123456789_abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ") == ""
	return slices.Contains([]string{"JobID", "State", "ExitCode", "COMPLETED"}, field) || strings.Trim(field, "-") == "" ||
		strings.IndexAny(jobID, "0123456789") == 0 && strings.Trim(jobID, "0123456789:_") == "" && (!hasStep || isStep)
}

// isFailureText is the oracle for failureTextPattern, so it must not use that pattern.
func isFailureText(text string) bool {
	text = strings.Join(strings.Fields(text), " ")
	matchesAny := func(text, alternatives string) bool {
		return slices.ContainsFunc(strings.Split(alternatives, ","), func(alternative string) bool { return strings.EqualFold(text, alternative) })
	}
	failedStates := strings.Fields("FAILED TIMEOUT CANCELLED OUT_OF_ME OUT_OF_MEMORY NODE_FAIL BOOT_FAIL DEADLINE")
	isNumber := func(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }
	fields := strings.Fields(strings.ReplaceAll(text, "|", " "))
	for index := 1; index < len(fields); index++ {
		code, signal, _ := strings.Cut(fields[index], ":")
		if slices.Contains(failedStates, strings.TrimSuffix(fields[index-1], "+")) && isNumber(code) && isNumber(signal) {
			return true
		}
	}
	for _, field := range fields {
		state, _, _ := strings.Cut(field, "+")
		if slices.Contains(failedStates, state) {
			return text[0] != '|'
		}
		if !isSacctField(field) {
			break
		}
	}
	valueIndex := strings.IndexAny(text, "-0123456789")
	if valueIndex < 0 {
		return matchesAny(text, "fail,failed,failure,error,timeout,preempted,canceled,cancelled")
	}
	const labels = "exit,rc,status,exitcode,exit code,exit_code,exitstatus,exit status,exit_status," +
		"returncode,return code,return_code,returnstatus,return status,return_status"
	label := strings.TrimRight(text[:valueIndex], " :=")
	code, signal, isPair := strings.Cut(strings.TrimPrefix(text[valueIndex:], "-"), ":")
	return len(label) < valueIndex && matchesAny(label, labels) && isStatus(strings.TrimLeft(code, "0")) &&
		(!isPair || signal != "" && strings.Trim(signal, "0123456789") == "")
}

// sacctLinePattern matches a line whose fields each end in one space. Its groups are the job ID, the other columns, the state, the exit code and the rest.
var sacctLinePattern = regexp.MustCompile(`^(?:([1-9]\d*(?:[_+][^ ]*|\.\w[^ ]*)?) )?(.* )?` +
	`(COMPLETED|PREEMPTED|FAILED|TIMEOUT|CANCELLED|OUT_OF_ME|OUT_OF_MEMORY|NODE_FAIL|BOOT_FAIL|DEADLINE)\+? (?:by [^ ]+ )?(?:(\d+:\d+) )?(.*)$`)

// evaluateSacctRows is the oracle for splitSacctRows.
func evaluateSacctRows(text string) (remainingText string, hasFailedRow bool) {
	lines, rows, lastStates := slices.Collect(strings.Lines(text)), map[int][]string{}, map[string]string{}
	for index, line := range lines {
		row := sacctLinePattern.FindStringSubmatch(strings.Join(strings.Fields(strings.ReplaceAll(line, "|", " ")), " ") + " ")
		if row != nil && (row[4] != "" || row[1]+row[2]+row[5] == "" && line[0] != '|' ||
			row[1] != "" && (row[2] == "" || strings.Contains(text, "JobID") || strings.Contains(line, "|"))) {
			rows[index], lastStates[row[1]] = row, row[3]
		}
	}
	for index, row := range rows {
		jobID, _, isStep := strings.Cut(row[1], ".")
		if lastStates[jobID] == "COMPLETED" && (row[3] == "PREEMPTED" || isStep && slices.Contains([]string{"CANCELLED0:0", "CANCELLED0:15"}, row[3]+row[4])) {
			lines[index] = ""
		} else if row[3] != "COMPLETED" {
			hasFailedRow = true
		}
	}
	return strings.Join(lines, ""), hasFailedRow
}

// trimSacctDelimiters removes the "|" that "sacct --parsable" writes after the header ExitCode and after an exit code.
func trimSacctDelimiters(fields []string) []string {
	for index, field := range fields {
		value := strings.TrimSuffix(field, "|")
		if prefix := strings.TrimRight(value, "0123456789"); value == "ExitCode" || prefix != value && strings.HasSuffix(prefix, ":") {
			fields[index] = value
		}
	}
	return fields
}

func FuzzUntilFileFailsOnlyWithANonzeroInteger(f *testing.F) {
	for _, content := range []string{"", "0\n", "00", "-0", "1\n", " 137\r\n", "\ufeff2\r\n\r\n", "-9", "+010", "done", "1 2", "0\n1\n", "0\n0\n", "1:0", "0:9", "0:9|", "ExitCode|\n0:0|\n1:0|\n", "42|0:0|", "0:0", "12:30:01", "step 3", "17:54", "17:00", "0 4812345", "1 4812345", "1:15", "137:9", "0,1", "0,1,", "0;1", "0;0;", "0, 0", "0 01", "0 -9", "09:15", "17:0", "2027-01-09", "Failure", "not failed", "Return_Code: -09:15", "rc=0", "exit 1000", "1|NODE_FAIL+|0", "UNFAILED", "|FAILED", "preempted", "PREEMPTED COMPLETED", "PASSED 12 FAILED 0", "State ---- 42_1.bat+ TIMEOUT", "42. TIMEOUT", "99999999999999999999999"} {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content string) {
		content = content[:min(len(content), maxStatusLength)]
		path := t.TempDir() + "/done"
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
		hasEnded, err := untilFile(path).readStatus(new(string))
		text, hasFailedRow := evaluateSacctRows(strings.TrimPrefix(content, "\ufeff"))
		text = strings.TrimSpace(text)
		status, isInteger := new(big.Int).SetString(text, 10)
		numbers, hasHeader := strings.CutPrefix(strings.Join(trimSacctDelimiters(strings.Fields(text)), " "), "ExitCode ")
		if hasHeader {
			numbers = strings.TrimPrefix(numbers, "-------- ")
		}
		isList, hasFailure := strings.TrimLeft(numbers, ",;") == numbers, false
		for field := range strings.FieldsSeq(strings.NewReplacer(",", " ", ";", " ").Replace(numbers)) {
			unsigned := strings.TrimPrefix(field, "-")
			isList = isList && unsigned != "" && strings.Trim(unsigned, "0123456789:") == ""
			code, signal, isPair := strings.Cut(field, ":")
			_, timeErr := time.Parse("15:04", field)
			switch {
			case !isPair:
				hasFailure = hasFailure || isStatus(strings.TrimLeft(unsigned, "0"))
			case code == "0":
				hasFailure = hasFailure || isStatus(signal)
			case len(code) != 2 || timeErr != nil:
				hasFailure = hasFailure || isStatus(code) && signal != "" && len(signal) <= 2 && !strings.Contains(signal, ":")
			}
		}
		require.True(t, hasEnded)
		require.Equal(t, isInteger && status.Sign() != 0 || isList && hasFailure || isFailureText(text) || hasFailedRow, errors.Is(err, errRunFailed))
	})
}
