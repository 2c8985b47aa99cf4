package upload

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

const (
	maxHintSeries, maxHintFlags, maxHintNotices = 1024, 6, 10
	// minHintDigits makes a number look like a counter before a second one is seen, as in "plt00010" but not in "s15".
	minHintDigits = 3
)

// outputHints suggests --output flags to the user of a watch that has found no output. Nothing else depends on it.
type outputHints struct {
	series      map[string]*hintSeries // by the path without its digits
	hasChanged  bool
	lastText    string
	noticeCount int
}

// hintSeries is the entries whose paths differ only in digits.
type hintSeries struct {
	name     string // of the first
	isVaried []bool // for each number of name
	signal   signal
}

func (h *outputHints) recordPath(relativePath string) {
	for _, suffix := range temporarySuffixes {
		relativePath = strings.ReplaceAll(relativePath, suffix+"/", "/")
	}
	finalPath, hasMarker := strings.CutSuffix(trimTemporarySuffix(relativePath), markerSuffix)
	key, name := numberPattern.ReplaceAllString(finalPath, "#"), finalPath[strings.LastIndexByte(finalPath, '/')+1:]
	numbers, series := numberPattern.FindAllString(name, -1), h.series[key]
	if series == nil {
		if series = (&hintSeries{name, make([]bool, len(numbers)), signalNext}); len(h.series) >= maxHintSeries {
			return
		}
		h.series[key] = series
	}
	for index, number := range numberPattern.FindAllString(series.name, len(numbers)) {
		series.isVaried[index] = series.isVaried[index] || number != numbers[index]
	}
	if h.hasChanged = true; hasMarker && len(numbers) > 0 {
		series.signal = signalMarker
	} else if !hasMarker && finalPath != relativePath {
		series.signal = signalRename
	}
}

// formatFlag takes the longest number for the counter. It returns "" if the series does not look like outputs.
func (s *hintSeries) formatFlag() string {
	numbers, counterIndex := numberPattern.FindAllString(s.name, -1), -1
	for index, number := range numbers {
		if (s.isVaried[index] || len(number) >= minHintDigits) && (counterIndex < 0 || len(number) > len(numbers[counterIndex])) {
			counterIndex = index
		}
	}
	if counterIndex < 0 && s.signal == signalNext {
		return ""
	}
	index := -1
	return fmt.Sprintf("--output '%s:%s'", s.signal, numberPattern.ReplaceAllStringFunc(s.name, func(number string) string {
		if index++; index == counterIndex {
			return "#"
		} else if s.isVaried[index] {
			return "*"
		}
		return number
	}))
}

// takeNotice returns "" unless the advice has changed. hasFlags means that the watch has some, which match nothing so far.
func (h *outputHints) takeNotice(hasFlags bool) string {
	if !h.hasChanged || h.noticeCount >= maxHintNotices {
		return ""
	}
	h.hasChanged = false
	var flags []string
	isOutput := map[string]bool{}
	for _, key := range slices.Sorted(maps.Keys(h.series)) {
		flag, isNested := h.series[key].formatFlag(), isOutput[localsource.GetParent(key)]
		if isOutput[key] = isNested || flag != ""; !isNested && flag != "" && len(flags) < maxHintFlags && !slices.Contains(flags, flag) {
			flags = append(flags, flag)
		}
	}
	text := "without --output, all is saved, but nothing is published or removed until the run succeeds; "
	if hasFlags {
		text = "no --output matches anything so far; "
	}
	switch {
	case len(flags) > 0:
		text += "if that is how the job completes its outputs, pass " + strings.Join(flags, " ")
	case hasFlags:
		return ""
	default:
		text += "pass --output rename:PATTERN, marker:PATTERN or next:PATTERN, or --by-age"
	}
	if text == h.lastText {
		return ""
	}
	h.lastText, h.noticeCount = text, h.noticeCount+1
	return text
}
