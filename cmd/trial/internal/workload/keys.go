package workload

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"time"
)

// Keys is a distribution of account indices.
type Keys struct {
	Range [2]float64 `json:"range"`
	Zipf  float64    `json:"zipf"`
	Hot   *Hot       `json:"hot"`
}

// Hot sends a share of the draws evenly to a few keys.
type Hot struct {
	Count     int     `json:"count" must:"exist"`
	Share     float64 `json:"share" must:"exist"`
	MoveEvery Seconds `json:"move_every_s"`
}

// Derive returns 32 bytes that depend only on the seed and the labels.
func (w *Workload) Derive(labels ...any) [32]byte {
	return sha256.Sum256(fmt.Appendln(fmt.Appendln(nil, "trial", w.Seed), labels...))
}

// Rand returns a source of draws that depend only on the seed and the labels.
func (w *Workload) Rand(labels ...any) *rand.Rand {
	seed := w.Derive(labels...)
	return rand.New(rand.NewPCG(binary.BigEndian.Uint64(seed[:]), binary.BigEndian.Uint64(seed[8:])))
}

// A Picker draws account indices. It holds no tables, so it costs the same for
// ten million accounts as for ten, and is safe for concurrent use.
type Picker struct {
	first, count int
	zipf         float64
	low, high    float64 // the ends of the integral that Zipf draws invert
	sure         float64 // a draw no further than this below its rank is accepted untested
	hot          *Hot
	key          uint64
}

// Picker returns a picker for k. Pickers with one role and range agree on
// which keys are popular and which are hot.
func (w *Workload) Picker(k Keys, role string) *Picker {
	first := min(int(k.Range[0]*float64(w.Accounts)+tolerance), w.Accounts-1)
	end := int(k.Range[1]*float64(w.Accounts) + tolerance)
	p := &Picker{first: first, count: max(1, end-first), zipf: k.Zipf, hot: k.Hot, key: w.Rand("keys", role).Uint64()}
	p.low, p.high = p.integral(1.5)-1, p.integral(float64(p.count)+0.5)
	p.sure = 2 - p.inverse(p.integral(2.5)-math.Pow(2, -p.zipf))
	return p
}

// Pick draws an index for a request that is sent at the given time into the run.
func (p *Picker) Pick(r *rand.Rand, at time.Duration) int {
	switch {
	case p.hot != nil && r.Float64() < p.hot.Share:
		epoch := uint64(1)
		if p.hot.MoveEvery > 0 {
			epoch += uint64(at / max(1, p.hot.MoveEvery.Duration()))
		}
		return p.first + shuffle(r.IntN(min(p.hot.Count, p.count)), p.count, mix(p.key+epoch))
	case p.zipf > 0:
		return p.first + shuffle(p.rank(r), p.count, p.key)
	}
	return p.first + r.IntN(p.count)
}

// rank draws from 0 by rejection-inversion (Hörmann and Derflinger, 1996).
// Package rand's Zipf cannot do exponents of one or less.
func (p *Picker) rank(r *rand.Rand) int {
	for {
		u := p.high + r.Float64()*(p.low-p.high)
		x := p.inverse(u)
		k := min(max(math.Round(x), 1), float64(p.count))
		if k-x <= p.sure || u >= p.integral(k+0.5)-math.Pow(k, -p.zipf) {
			return int(k) - 1
		}
	}
}

// integral is the area under t^-zipf from 1 to x.
func (p *Picker) integral(x float64) float64 {
	if p.zipf == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-p.zipf)*math.Log(x)) / (1 - p.zipf)
}

func (p *Picker) inverse(area float64) float64 {
	if p.zipf == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p(max(-1, area*(1-p.zipf))) / (1 - p.zipf))
}

// shuffle returns the place of i in a keyed permutation of 0..n-1: a Feistel
// network, applied again while it lands outside.
func shuffle(i, n int, key uint64) int {
	half := (bits.Len(uint(n)) + 1) / 2
	mask := uint64(1)<<half - 1
	for x := uint64(i); ; {
		left, right := x>>half, x&mask
		for round := range uint64(4) {
			left, right = right, left^mix(key^right<<2^round)&mask
		}
		if x = left<<half | right; x < uint64(n) {
			return int(x)
		}
	}
}

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
