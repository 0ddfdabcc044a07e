package certificate

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

const (
	tag = 'C'
	// These are room for a header, and for each precommit.
	headerBytes, precommitBytes = 1 << 10, 128
	// MaxSignedHeaderBytes is room for both in the largest network.
	MaxSignedHeaderBytes = headerBytes + precommitBytes*format.MaxValidators
)

// These are from CometBFT's specification.
const (
	blockProtocol = 11
	typePrecommit = 2
	addressBytes  = 20
	chainIDDigits = 50

	flagAbsent, flagCommit, flagNil = 1, 2, 3

	// The fields of a header.
	fieldVersion, fieldChainID, fieldHeight, fieldTime, fieldLastBlock = 1, 2, 3, 4, 5
	fieldData, fieldValidators, fieldApp, fieldProposer                = 7, 8, 11, 14
)

// Join returns the certificate that consists of a signed header and a manifest.
func Join(signedHeader, manifest []byte) []byte {
	b := append(make([]byte, 0, len(signedHeader)+len(manifest)+8), tag)
	return codec.AppendBytes(codec.AppendBytes(b, signedHeader), manifest)
}

// Split undoes [Join], and decodes neither part.
func Split(b []byte) (signedHeader, manifest []byte, err error) {
	r := codec.NewReader(b)
	r.Tag(tag, "a certificate")
	signedHeader, manifest = r.Bytes(MaxSignedHeaderBytes, "signed header"), r.Bytes(format.MaxManifestBytes, "manifest")
	return signedHeader, manifest, r.Close()
}

// A decision is CometBFT's signed header, read by the rules of docs/reference/encoding.md so that a
// client needs none of CometBFT. FuzzAgreesWithCometBFT holds the two to one verdict.
type decision struct {
	chainID, dataHash, validatorsHash, appHash, proposer []byte

	header, parent format.Hash

	height, round uint64
	time          time.Time
	blockID       []byte // encoded, as it is signed
	precommits    []precommit
}

type precommit struct {
	flag               uint64
	address, signature []byte
	time               []byte // encoded, as it is signed
}

// readDecision accepts only the canonical encoding of a commit that names its header. It checks no signature.
func readDecision(signedHeader []byte) (*decision, error) {
	d, m := new(decision), message{signedHeader, new(bool)}
	d.header = d.readHeader(m.message(1))
	named := d.readCommit(m.message(2))
	if m.end(); *m.bad {
		return nil, errNotCanonical
	}
	if !bytes.Equal(named, d.header[:]) {
		return nil, errors.New("the commit is for another header")
	}
	return d, nil
}

// readHeader returns the header's hash.
func (d *decision) readHeader(m message) format.Hash {
	version := m.message(fieldVersion)
	d.chainID, d.height = m.bytes(fieldChainID), m.uint(fieldHeight)
	at, last := m.message(fieldTime), m.message(fieldLastBlock)
	var room [64]byte
	leaves := append(make([]format.Hash, 0, fieldProposer),
		leaf(version.rest), leaf(appendBytes(room[:0], 1, d.chainID)), leaf(appendUint(room[:0], 1, d.height)), leaf(at.rest), leaf(last.rest))
	var fields [fieldProposer + 1][]byte
	for field := protowire.Number(fieldLastBlock + 1); field <= fieldProposer; field++ {
		fields[field] = m.bytes(field)
		m.require(field == fieldApp || field == fieldProposer || isHashOrEmpty(fields[field]))
		leaves = append(leaves, leaf(appendBytes(room[:0], 1, fields[field])))
	}
	d.time, d.dataHash, d.validatorsHash, d.proposer = at.time(), fields[fieldData], fields[fieldValidators], fields[fieldProposer]
	d.appHash = fields[fieldApp]
	parent, _ := readBlockID(last)
	copy(d.parent[:], parent)
	protocol, _ := version.uint(1), version.uint(2)
	version.end()
	m.require(protocol == blockProtocol && int64(d.height) > 0 && len(d.chainID) <= chainIDDigits && len(d.validatorsHash) > 0 && len(d.proposer) == addressBytes)
	m.end()
	return format.Fold(leaves)
}

// readCommit returns the hash of the header that the commit is for.
func (d *decision) readCommit(m message) []byte {
	height := m.uint(1)
	d.round = m.uint(2)
	id := m.message(3)
	d.blockID = id.rest
	hash, complete := readBlockID(id)
	d.precommits = make([]precommit, 0, len(m.rest)/ed25519.SignatureSize)
	for len(m.rest) > 0 && !*m.bad {
		d.precommits = append(d.precommits, readPrecommit(m.message(4)))
	}
	m.require(height == d.height && d.round <= math.MaxInt32 && complete && len(d.precommits) > 0)
	return hash
}

func readBlockID(m message) (hash []byte, complete bool) {
	hash, parts := m.bytes(1), m.message(2)
	count, partsHash := parts.uint(1), parts.bytes(2)
	m.require(count <= math.MaxUint32 && isHashOrEmpty(hash) && isHashOrEmpty(partsHash))
	parts.end()
	m.end()
	return hash, len(hash) > 0 && count > 0 && len(partsHash) > 0
}

func readPrecommit(m message) precommit {
	p := precommit{flag: m.uint(1), address: m.bytes(2)}
	at := m.message(3)
	p.time, p.signature = at.rest, m.bytes(4)
	if timeless := at.time().IsZero(); p.flag == flagAbsent {
		m.require(timeless && p.address == nil && p.signature == nil)
	} else {
		m.require((p.flag == flagCommit || p.flag == flagNil) && len(p.address) == addressBytes && len(p.signature) == ed25519.SignatureSize)
	}
	m.end()
	return p
}

// appendSigned appends what a precommit signs: a CanonicalVote behind its length.
func (d *decision) appendSigned(b []byte, p precommit) []byte {
	var room [256]byte
	vote := appendFixed(appendFixed(appendUint(room[:0], 1, typePrecommit), 2, d.height), 3, d.round)
	if p.flag == flagCommit {
		vote = appendBytes(vote, 4, d.blockID)
	}
	vote = protowire.AppendBytes(protowire.AppendTag(vote, 5, protowire.BytesType), p.time)
	return protowire.AppendBytes(b, appendBytes(vote, 6, d.chainID))
}

// names reports whether the header is that of a block whose one transaction is the manifest.
func (d *decision) names(manifest []byte) bool {
	sum := sha256.Sum256(manifest)
	root := leaf(sum[:])
	return bytes.Equal(d.dataHash, root[:])
}

// leaf hashes a leaf of RFC 6962, whose trees [format.Fold] makes.
func leaf(content []byte) format.Hash {
	var room [128]byte
	return sha256.Sum256(append(room[:1], content...))
}

func isHashOrEmpty(b []byte) bool { return len(b) == 0 || len(b) == sha256.Size }
