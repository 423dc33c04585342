// Package access decides who may do what. It does no I/O: package secure finds out
// who is calling, package wire says what each call needs, and package authz puts
// the two together. docs/operating/security.md has the threat model.
package access

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/schema"
)

// All stands for every table, those yet to be made too, and for the cluster itself.
const All = "*"

// Whoever may write to a table may make, read and write its companions, whose names have these suffixes.
const (
	SessionsSuffix = schema.SessionsSuffix
	OffsetsSuffix  = schema.OffsetsSuffix
)

// CompanionOf is [schema.CompanionOf].
func CompanionOf(name string) (table string, isCompanion bool) { return schema.CompanionOf(name) }

// Grants is what a token allows. Each list has names of tables, or All.
type Grants struct {
	Read  []string `json:"read,omitempty"`
	Write []string `json:"write,omitempty"` // Does not include reading.
	// Follow includes reading. Its bearers tell how far a second site has come, which consistency tokens go by.
	Follow []string `json:"follow,omitempty"`
	// Admin includes all three. On All it includes everything but the calls between nodes.
	Admin []string `json:"admin,omitempty"`
	// Monitor allows metrics and the cluster's status, which may name a table or a hot key.
	Monitor bool `json:"monitor,omitempty"`
	// Background makes its bearers' reads and writes yield to all others: see package admit.
	Background bool `json:"background,omitempty"`

	// Unless they are zero, these limit what all its bearers together read and write: see package quota.
	RowsPerSecond  int64 `json:"rows_per_second,omitempty"`
	BytesPerSecond int64 `json:"bytes_per_second,omitempty"`
}

// Limited reports whether either rate has a limit.
func (g *Grants) Limited() bool { return g.RowsPerSecond != 0 || g.BytesPerSecond != 0 }

// Token describes a bearer token. The secret is not here, nor anywhere in the cluster.
type Token struct {
	Name    string    `json:"name"`
	Created time.Time `json:"created"`
	Grants

	// Hash is set only in a Caller's token, and is never sent.
	Hash Hash `json:"-" cbor:"-"`
}

// Identity tells a caller's token from all others, even from a revoked one of its name. It is empty for a node.
func (c Caller) Identity() string {
	const enough = 16
	if c.Token == nil {
		return ""
	}
	return cmp.Or(string(c.Token.Hash[:min(enough, len(c.Token.Hash))]), c.Token.Name)
}

// Background reports whether the caller gets only what others leave.
func (c Caller) Background() bool { return c.Token != nil && c.Token.Background }

// Name is that of the caller's token, for people to read. It is empty for a node.
func (c Caller) Name() string {
	if c.Token == nil {
		return ""
	}
	return c.Token.Name
}

// NewSecret returns what a client presents. The prefix is for scanners of leaks.
func NewSecret() string { return "tern_" + rand.Text() }

// Hash is what is stored of a secret. A secret has 130 random bits, so neither a
// salt nor a slow hash would add anything.
type Hash string

// HashOf returns the hash of a secret.
func HashOf(secret string) Hash {
	sum := sha256.Sum256([]byte(secret))
	return Hash(hex.EncodeToString(sum[:]))
}

// Right is what a call needs. The zero Right is the hardest to have.
type Right uint8

// The rights. Those from Admin to Any are rights on a table.
const (
	Node      Right = iota // A node's certificate. No token has this.
	Admin                  // To change the table's definition or its tablets.
	Follow                 // To speak for a replica.
	ReadWrite              // For writes that tell what they found.
	Read
	Write
	Any     // Whichever of those.
	Monitor // See Grants.
	Known   // Any token that has not been revoked.
)

var rightNames = [...]string{
	Node: "a node's certificate", Admin: "admin rights", ReadWrite: "rights to read and write", Read: "the right to read",
	Write: "the right to write", Follow: "the right to follow", Any: "some right", Monitor: "the right to monitor",
}

// Caller is whoever makes a call: the bearer of a token, or else a node. In a
// cluster without TLS, everyone counts as a node.
type Caller struct {
	Token *Token
	// Tables has the names of tables, for calls that give only IDs. It may lack new ones.
	Tables map[ids.Table]string
}

// Sees reports whether the caller is known to have some right on a table.
func (c Caller) Sees(table ids.Table) bool { return c.May(Any, c.Tables[table]) }

// May reports whether the caller has a right on a table, or on All.
func (c Caller) May(right Right, table string) bool {
	t := c.Token
	if t == nil {
		return true
	}
	if streamed, isHidden := schema.StreamedBy(table); isHidden { // Only nodes change it.
		return (right == Read || right == Any) && c.May(Read, streamed)
	}
	if of, found := CompanionOf(table); found && right >= ReadWrite && right <= Any {
		follows := (right == Read || right == Any) && table == of+OffsetsSuffix && c.May(Read, of) // A follower copies them, and need not write.
		if _, nested := CompanionOf(of); !nested && (c.May(Write, of) || follows) {
			return true
		}
	}
	on := func(tables []string) bool { return slices.Contains(tables, table) || slices.Contains(tables, All) }
	switch right {
	case Admin:
		return on(t.Admin)
	case Follow:
		return on(t.Admin) || on(t.Follow)
	case ReadWrite:
		return on(t.Admin) || (on(t.Read) || on(t.Follow)) && on(t.Write)
	case Read:
		return on(t.Admin) || on(t.Read) || on(t.Follow)
	case Write:
		return on(t.Admin) || on(t.Write)
	case Any:
		return on(t.Admin) || on(t.Read) || on(t.Write) || on(t.Follow)
	case Monitor:
		return t.Monitor || slices.Contains(t.Admin, All)
	}
	return right == Known
}

// Check is May with an error that says what is lacking.
func (c Caller) Check(right Right, table string) error {
	switch {
	case c.May(right, table):
		return nil
	case right == Node || right == Monitor:
		return errs.New(errs.Denied, "this needs %s, which the token %q is without", rightNames[right], c.Token.Name)
	}
	return errs.New(errs.Denied, "this needs %s on table %.128q, which the token %q is without: see 'tern token list'",
		rightNames[right], table, c.Token.Name)
}

type callerKey struct{}

// WithCaller returns the context of a call or a page that has been let through.
func WithCaller(ctx context.Context, c Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

// CallerOf is for handlers that show each caller only its part of something.
func CallerOf(ctx context.Context) Caller {
	c, _ := ctx.Value(callerKey{}).(Caller)
	return c
}

// Bearer returns the token in the value of an Authorization header, or "".
func Bearer(header string) string {
	if scheme, token, _ := strings.Cut(header, " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	return ""
}
