package simulated

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
)

// domain separates the pseudorandom streams of one seed.
type domain uint64

const (
	eventsDomain domain = iota + 1
	blockHashDomain
	topicDomain
	walletDomain
	routerDomain
	tokenDomain
	poolDomain
	collectionDomain
	applicationDomain

	// contractClassCount counts the domains that share Config.ContractCount: tokenDomain and those after it.
	contractClassCount = 4
)

// random is a SplitMix64 generator. Unlike the methods of math/rand, its output is fixed by this package,
// and creating one costs a few multiplications.
type random uint64

// newRandom takes the result of mixBits for the chain's seed.
func newRandom(mixedSeed uint64, domain domain, index uint64) random {
	return random(mixBits(mixedSeed ^ uint64(domain)<<56 ^ index))
}

func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// Each draw adds stateIncrement to the state. The product of the two constants is 1 modulo 2^64.
const stateIncrement, inverseStateIncrement = 0x9e3779b97f4a7c15, 0xf1de83e19937733d

func (r *random) skipDraws(drawCount uint64) { *r += random(drawCount * stateIncrement) }

func (r *random) countDrawsSince(earlier random) uint64 {
	return uint64(*r-earlier) * inverseStateIncrement
}

func (r *random) drawBits() uint64 {
	*r += stateIncrement
	return mixBits(uint64(*r))
}

// drawBelow returns a value in [0, limit).
func (r *random) drawBelow(limit int) int {
	value, _ := bits.Mul64(r.drawBits(), uint64(limit))
	return int(value)
}

// drawFraction returns a value in [0, 1).
func (r *random) drawFraction() float64 {
	return float64(r.drawBits()>>11) / (1 << 53)
}

func (r *random) fillHash(hash *common.Hash) {
	for offset := 0; offset < common.HashLength; offset += 8 {
		binary.LittleEndian.PutUint64(hash[offset:], r.drawBits())
	}
}

const (
	quantileBits     = 10
	rankFractionBits = 12
)

// zipf holds the quantiles of a Zipf distribution as fixed-point ranks. A draw interpolates between two of
// them, so it takes constant time for any population.
type zipf [1<<quantileBits + 1]uint64

// newZipf gives rank r the mass of the density x^-exponent over [r+0.5, r+1.5).
func newZipf(population int, exponent float64) *zipf {
	var quantiles zipf
	ratio := 2*float64(population) + 1
	for i := range quantiles {
		probability := float64(i) / (1 << quantileBits)
		scale := math.Pow(ratio, probability)
		if power := 1 - exponent; math.Abs(power) > 1e-6 {
			// The conversion prevents a fused multiply-add, whose rounding differs between architectures.
			scale = math.Pow(1+float64(probability*(math.Pow(ratio, power)-1)), 1/power)
		}
		quantiles[i] = min(uint64(math.Round((scale-1)/2*(1<<rankFractionBits))), uint64(population)<<rankFractionBits-1)
	}
	return &quantiles
}

// getRank maps a uniform value to a rank.
func (z *zipf) getRank(value uint64) int {
	index := value >> (64 - quantileBits)
	offset, _ := bits.Mul64(value<<quantileBits, z[index+1]-z[index])
	return int((z[index] + offset) >> rankFractionBits)
}
