// Package signers has the accounts' keys that a plain key file cannot hold: those of other curves, those that a passphrase
// protects, and those that another program keeps, as in a hardware module.
package signers

import (
	"bytes"
	"context"
	"crypto"
	"crypto/cipher"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	k1 "github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"
	"golang.org/x/crypto/argon2"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/text/unicode/norm"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/usertext"
)

// A File describes one key. It has exactly one of Secret, Sealed and Program.
type File struct {
	Address format.Address    `json:"address"`
	Public  *format.PublicKey `json:"public_key,omitempty"` // unless it is of Ed25519
	Secret  []byte            `json:"secret,omitempty"`
	// Sealed is the secret under XChaCha20-Poly1305, with the key that Argon2id makes of a passphrase and the Salt, which is also the nonce.
	Sealed []byte `json:"sealed,omitempty"`
	Salt   []byte `json:"salt,omitempty"`
	// Program and its arguments read what is to be signed, and write the signature.
	Program []string `json:"program,omitempty"`
}

const secretBytes = 32

// New makes a key of the kind "ed25519", "p256" or "secp256k1".
func New(kind string) (f File, err error) {
	var public format.PublicKey
	switch kind {
	case "ed25519":
		_, key, _ := ed25519.GenerateKey(nil) // The system's randomness never fails.
		return Of(key), nil
	case format.P256.String():
		key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		point, _ := key.PublicKey.Bytes() // These fail only on other curves.
		f.Secret, _ = key.Bytes()
		public, err = format.NewPublicKey(format.P256, point)
	case format.Secp256k1.String():
		key, _ := secp256k1.GeneratePrivateKey()
		f.Secret = key.Serialize()
		public, err = format.NewPublicKey(format.Secp256k1, key.PubKey().SerializeCompressed())
	default:
		return f, fmt.Errorf("a key is of the kind ed25519, p256 or secp256k1, not %q", kind)
	}
	f.Address, f.Public = public.Address(), &public
	return f, err
}

// Of returns the file of an Ed25519 key.
func Of(key ed25519.PrivateKey) File { return File{Address: format.AddressOf(key), Secret: key.Seed()} }

// External returns the file of a key that a program keeps. It takes the public key as X.509 has it, in PEM or DER.
func External(public []byte, program []string) (File, error) {
	if block, _ := pem.Decode(public); block != nil {
		public = block.Bytes
	}
	var info struct {
		Algorithm pkix.AlgorithmIdentifier
		Key       asn1.BitString
	}
	if _, err := asn1.Unmarshal(public, &info); err != nil {
		return File{}, errors.New("it holds no public key in PEM or DER, as 'openssl pkey -pubout' writes one")
	}
	if info.Algorithm.Algorithm.String() == "1.3.101.112" && len(info.Key.Bytes) == ed25519.PublicKeySize {
		return File{Address: format.Address(info.Key.Bytes), Program: program}, nil
	}
	var curve asn1.ObjectIdentifier
	_, _ = asn1.Unmarshal(info.Algorithm.Parameters.FullBytes, &curve) // Without one it is of no kind.
	key, err := format.NewPublicKey(map[string]format.KeyKind{"1.2.840.10045.3.1.7": format.P256, "1.3.132.0.10": format.Secp256k1}[curve.String()], info.Key.Bytes)
	if err != nil {
		return File{}, errors.New("its key is not one of Ed25519, P-256 or secp256k1")
	}
	return File{Address: key.Address(), Public: &key, Program: program}, nil
}

// cipherOf takes the second of the settings that RFC 9106 recommends: three passes over 64 MiB.
func cipherOf(passphrase, salt []byte) cipher.AEAD {
	aead, _ := chacha20poly1305.NewX(argon2.IDKey(passphrase, salt, 3, 64<<10, 4, chacha20poly1305.KeySize)) // The key has its size.
	return aead
}

// Encrypted returns the file with its Secret sealed.
func (f File) Encrypted(passphrase []byte) File {
	f.Salt = make([]byte, chacha20poly1305.NonceSizeX)
	rand.Read(f.Salt)
	f.Sealed, f.Secret = cipherOf(passphrase, f.Salt).Seal(nil, f.Salt, f.Secret, f.Address[:]), nil
	return f
}

// Encode returns the file's text.
func (f File) Encode() []byte {
	text, _ := json.MarshalIndent(f, "", "  ") // None of its types can fail.
	return append(text, '\n')
}

// Load reads a file. It refuses one that others can read or change, since it has a secret, or names a program to run.
func Load(path string) (f File, err error) {
	if info, err := os.Stat(path); err == nil && info.Mode().Perm()&0o077 != 0 {
		return f, fmt.Errorf("other users can read or change a key's file: run chmod 600 %s", path)
	}
	text, err := usertext.ReadFile(path)
	if err != nil {
		return f, err
	}
	if err := usertext.DecodeJSON(text, &f); err != nil {
		return f, fmt.Errorf("%s: %w", path, err)
	}
	hasSource := len(f.Secret) == secretBytes || len(f.Program) > 0 || f.Sealed != nil && len(f.Salt) == chacha20poly1305.NonceSizeX
	if !hasSource || f.Public != nil && f.Public.Address() != f.Address {
		return f, fmt.Errorf("%s has no secret and no program, or the address of another key: restore it from a backup", path)
	}
	return f, nil
}

// Signer returns one that [tidewater.example/megablock/client.AddressOf] takes. It asks for the passphrase at its first signature, if there is one.
func (f File) Signer(passphrase func() ([]byte, error)) crypto.Signer {
	return signer{f, sync.OnceValues(func() ([]byte, error) {
		if f.Sealed == nil {
			return f.Secret, nil
		}
		phrase, err := passphrase()
		if err != nil {
			return nil, err
		}
		// Keyboards differ in whether an accent is part of its letter, and a file is sealed with the bytes that were typed.
		for _, spelling := range slices.CompactFunc([][]byte{phrase, norm.NFC.Bytes(phrase), norm.NFD.Bytes(phrase)}, bytes.Equal) {
			if secret, err := cipherOf(spelling, f.Salt).Open(nil, f.Salt, f.Sealed, f.Address[:]); err == nil && len(secret) == secretBytes {
				return secret, nil
			}
		}
		return nil, errors.New("the passphrase is wrong, or the key's file is damaged")
	})}
}

type signer struct {
	file   File
	secret func() ([]byte, error)
}

func (s signer) Public() crypto.PublicKey {
	if s.file.Public == nil {
		return ed25519.PublicKey(s.file.Address[:])
	}
	return *s.file.Public
}

func (s signer) Sign(random io.Reader, input []byte, _ crypto.SignerOpts) ([]byte, error) {
	if len(s.file.Program) > 0 {
		return run(s.file.Program, input)
	}
	switch secret, err := s.secret(); {
	case err != nil:
		return nil, err
	case s.file.Public == nil:
		return format.Sign(ed25519.NewKeyFromSeed(secret), input), nil
	case s.file.Public.Kind == format.Secp256k1:
		return k1.Sign(secp256k1.PrivKeyFromBytes(secret), input).Serialize(), nil
	default:
		key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), secret)
		if err != nil {
			return nil, err
		}
		return ecdsa.SignASN1(random, key, input)
	}
}

// programPatience leaves a person time to type a PIN, or to touch a token.
const programPatience = 2 * time.Minute

func run(program []string, input []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), programPatience)
	defer cancel()
	cmd := exec.CommandContext(ctx, program[0], program[1:]...)
	cmd.Stdin, cmd.Stderr, cmd.WaitDelay = bytes.NewReader(input), os.Stderr, time.Second
	signature, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("run %s: %w", program[0], errors.Join(err, ctx.Err()))
	}
	return signature, nil
}
