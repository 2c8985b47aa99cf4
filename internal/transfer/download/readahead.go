package download

import (
	"cmp"
	"slices"
	"time"
)

// This file has the read-ahead rule, free of I/O: once reads in a region have cost as much time as fetching
// the region would, fetch it. A region is a part of a file, or of a directory tree in listing order.
//
// Time is counted as credit: the bytes that the link could have carried meanwhile. A cache miss earns credit,
// read-ahead spends it, and the first use of what was read ahead refunds it. So read-ahead that is never
// used takes about as long as the misses did, and read-ahead that is used sustains itself (journal/read-cache.md).
const (
	maxCredit = 128 << 20
	// A refund is growthFactor times the price while the reader is faster than the read-ahead.
	growthFactor = 2
	// maxMissTime keeps an outage or a queue from counting as latency.
	maxMissTime = 500 * time.Millisecond

	// initialRate is assumed, in bytes per second, until about rateHorizonBytes have been fetched.
	initialRate      = 25e6
	rateHorizonBytes = 16 << 20
	// A fetch of less than minRateSampleBytes measures latency, not rate.
	minRateSampleBytes = 512 << 10

	// maxAccounts is the number of regions of one file whose credit is remembered.
	maxAccounts = 16
	// toleratedWasteBytes of a tree's files may be read ahead in vain before its misses earn half as much.
	toleratedWasteBytes = 32 << 20
)

// linkRate is a moving average of the bytes per second that all fetches together receive.
type linkRate float64

// addSample takes a fetch of byteCount bytes, during which all fetches together received totalBytes.
func (r *linkRate) addSample(byteCount, totalBytes int64, duration time.Duration) {
	if byteCount >= minRateSampleBytes && duration > 0 {
		*r += (linkRate(float64(totalBytes)/duration.Seconds()) - *r) * linkRate(byteCount) / rateHorizonBytes
	}
}

// getMissCredit returns what a read earns that waited for duration to fetch byteCount bytes.
func (r *linkRate) getMissCredit(byteCount int64, duration time.Duration) int64 {
	return max(byteCount, int64(float64(*r)*min(duration, maxMissTime).Seconds()))
}

// account is the credit that reads of a file have earned, the last of which ended at position.
type account struct{ position, credit int64 }

// ledger is the accounts of one file, least recently used first.
type ledger []account

func (l *ledger) deposit(position, credit int64) {
	if index := slices.IndexFunc(*l, func(a account) bool { return a.position == position }); index >= 0 {
		credit += (*l)[index].credit
		*l = slices.Delete(*l, index, index+1)
	}
	*l = append((*l)[max(0, len(*l)+1-maxAccounts):], account{position, min(credit, maxCredit)})
}

// withdraw empties the accounts of the widest region around a read that their credit would pay for.
// isDescending reports that the last of their reads was further on in the file.
func (l *ledger) withdraw(offset, end int64) (credit int64, isDescending bool) {
	getDistance := func(a account) int64 { return max(0, offset-a.position, a.position-end) }
	radius, total := int64(-1), int64(0)
	for _, a := range slices.SortedFunc(slices.Values(*l), func(a, b account) int { return cmp.Compare(getDistance(a), getDistance(b)) }) {
		if total += a.credit; total >= getDistance(a) {
			radius, credit = getDistance(a), total
		}
	}
	for _, a := range *l {
		if getDistance(a) <= radius {
			isDescending = a.position > end
		}
	}
	*l = slices.DeleteFunc(*l, func(a account) bool { return getDistance(a) <= radius })
	return min(credit, maxCredit), isDescending
}

// treeAccount is the credit that reads of the files below one directory have earned.
type treeAccount struct {
	credit                       int64
	missCredit, missedFileCount  int64
	readAheadBytes, claimedBytes int64
}

func (a *treeAccount) recordMiss(credit int64, isFirstOfFile bool) {
	a.missCredit += credit
	if isFirstOfFile {
		a.missedFileCount++
	}
	// Paths have no distance, so only the outcome shows that reads are too scattered for read-ahead to pay.
	usedShare := float64(a.claimedBytes+toleratedWasteBytes) / float64(a.readAheadBytes+toleratedWasteBytes)
	a.credit = min(a.credit+int64(usedShare*float64(credit)), maxCredit)
}

func (a *treeAccount) spend(price int64) {
	a.credit, a.readAheadBytes = a.credit-price, a.readAheadBytes+price
}

func (a *treeAccount) recordClaim(price, refund int64) {
	a.credit, a.claimedBytes = min(a.credit+refund, maxCredit), a.claimedBytes+price
}

// getMaxFileSize returns the size above which fetching a whole file takes longer than the misses in one have taken.
func (a *treeAccount) getMaxFileSize() int64 {
	return min(a.missCredit/max(a.missedFileCount, 1), maxCredit/4)
}
