// Package filemode parses the modes of chmod, and formats modes as "ls -l" does.
package filemode

import (
	"fmt"
	"io/fs"
	"regexp"
	"strconv"
	"strings"
)

const (
	stickyBit = 0o1000
	setUIDBit = 0o4000
	allBits   = 0o1777
	// implicitUmask limits a clause that names no class, so that "+w" does not open a file to everyone.
	implicitUmask = 0o022
)

// Clause is one step of a mode change: the new mode is mode &^ Clear | Set.
type Clause struct {
	Clear, Set uint32
	// Search is set too if the entry is a directory, or a file that had an execute bit.
	Search uint32
}

var (
	clausePattern    = regexp.MustCompile(`^([ugoa]*)((?:[-+=][rwxXst]*)+)$`)
	operationPattern = regexp.MustCompile(`[-+=][^-+=]*`)
	bitsByLetter     = map[rune]uint32{
		'u': 0o700, 'g': 0o070, 'o': 0o007 | stickyBit, 'a': allBits,
		'r': 0o444, 'w': 0o222, 'x': 0o111, 't': stickyBit,
	}
)

// Parse reads an octal mode, such as "640", or a symbolic one, such as "g+rX,o-rwx". It accepts and ignores the
// set-group-ID bit, because every new entry inherits the group of its directory.
func Parse(text string) (clauses []Clause, _ error) {
	errInvalid := fmt.Errorf(`invalid mode %q: expected up to 3777 in octal, or clauses such as "g+rX,o-rwx"`, text)
	if bits, err := strconv.ParseUint(text, 8, 32); err == nil {
		if bits >= setUIDBit {
			return nil, errInvalid
		}
		return []Clause{{Clear: allBits, Set: uint32(bits) & allBits}}, nil
	}
	for clause := range strings.SplitSeq(text, ",") {
		match := clausePattern.FindStringSubmatch(clause)
		if match == nil || strings.Contains(match[2], "s") && match[1] != "g" {
			return nil, errInvalid
		}
		for _, operation := range operationPattern.FindAllString(match[2], -1) {
			clauses = append(clauses, parseOperation(match[1], operation[0], operation[1:]))
		}
	}
	return clauses, nil
}

func parseOperation(classes string, operator byte, permissions string) (clause Clause) {
	classBits := combineBits(classes)
	grantable := classBits
	if classes == "" {
		classBits, grantable = allBits, allBits&^implicitUmask
	}
	bits, searchBits := combineBits(permissions), uint32(0)
	if strings.Contains(permissions, "X") {
		searchBits = bitsByLetter['x']
	}
	switch operator {
	case '-':
		return Clause{Clear: (bits | searchBits) & classBits}
	case '=':
		clause.Clear = classBits
	}
	clause.Set, clause.Search = bits&grantable, searchBits&grantable
	return clause
}

func combineBits(letters string) (bits uint32) {
	for _, letter := range letters {
		bits |= bitsByLetter[letter]
	}
	return bits
}

// LimitReplacement returns the mode of a file or directory that had the mode existing, and is saved
// again from a source with the mode requested. The group and others gain no access.
func LimitReplacement[Mode ~uint32](requested, existing Mode, isDirectory bool) Mode {
	allowed := existing
	if !isDirectory {
		allowed |= existing & 0o044 >> 2 // an execute bit opens nothing to those who may read
	}
	limited := requested &^ (0o077 &^ allowed)
	// If existing did not come from this source, those who may still read keep the write bit that chmod gave them.
	if writeBits := existing & (limited & 0o044 >> 1); limited != requested && writeBits != 0 {
		limited |= writeBits | existing&^0o777
	}
	return limited
}

// Format returns the nine permission letters of mode, such as "rwxrwxrwt".
func Format(mode fs.FileMode) string {
	letters := mode.Perm().String()[1:]
	switch {
	case mode&fs.ModeSticky == 0:
		return letters
	case mode&0o001 == 0:
		return letters[:8] + "T"
	default:
		return letters[:8] + "t"
	}
}
