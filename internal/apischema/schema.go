// Package apischema derives JSON Schemas from the types of package api, for the descriptions of a node's methods and an index's routes.
package apischema

import (
	"encoding"
	"fmt"
	"reflect"
	"strings"

	"kestrel/api"
	"kestrel/chain"
)

type object = map[string]any

// texts are the types that JSON carries in a form of their own.
var texts = map[reflect.Type]object{
	reflect.TypeFor[chain.Skipped]():     hex(32, "An id that the libraries add when they save this. It is ignored here."),
	reflect.TypeFor[chain.Hash]():        hex(32, "A SHA-256 hash."),
	reflect.TypeFor[chain.ID]():          hex(32, "A purchase's id, which starts with its expiry."),
	reflect.TypeFor[chain.KeyTag]():      hex(16, "Stands for a key together with its grant."),
	reflect.TypeFor[chain.Salt]():        hex(8, "Random bytes that keep equal orders apart."),
	reflect.TypeFor[chain.PublicKey]():   hex(32, "An Ed25519 public key."),
	reflect.TypeFor[chain.Signature]():   hex(64, "An Ed25519 signature."),
	reflect.TypeFor[chain.Address]():     hex(20, "An account. With capitals, it must have a correct EIP-55 checksum."),
	reflect.TypeFor[chain.Bytes]():       pattern("^0x([0-9a-fA-F]{2})*$", "Any number of bytes."),
	reflect.TypeFor[chain.Amount]():      pattern("^[0-9]{1,20}$", `A count of millionths: "1500000" is 1.50.`),
	reflect.TypeFor[chain.Level]():       oneOf("Only what is provisional can be taken back.", chain.Provisional, chain.Locked, chain.Final, chain.Sealed),
	reflect.TypeFor[chain.Stage]():       oneOf("What the voters promise.", chain.StagePledge, chain.StageSeal, chain.StageHandover),
	reflect.TypeFor[chain.Outcome]():     oneOf("Only paid means that money moved.", chain.Paid, chain.Declined, chain.Duplicate, chain.Void),
	reflect.TypeFor[chain.Reason]():      {"type": "string", "examples": chain.Reasons(), "description": "Why a payment was declined. Later versions add reasons, whose names end in their numbers."},
	reflect.TypeFor[chain.RecordKey]():   pattern("^0x([0-9a-fA-F]{2}){1,63}$", "The byte of a record's table, and then its key."),
	reflect.TypeFor[chain.PostingType](): oneOf("Whose balances a posting changes.", chain.Moved, chain.Issued, chain.Redeemed, chain.Held, chain.Captured),
	reflect.TypeFor[chain.Rights]():      {"type": []string{"array", "null"}, "items": oneOf("What a key may do.", strings.Split(chain.AllRights.String(), ",")...)},
	reflect.TypeFor[chain.Period]():      {"oneOf": []object{{"type": "integer"}, {"const": "month"}}, "description": "How often a budget starts afresh, in seconds."},
	reflect.TypeFor[api.Sum]():           pattern("^-?[0-9]+$", "A count of millionths, of any size."),
	reflect.TypeFor[api.Role]():          oneOf("What kind of program a node is.", api.RoleValidator, api.RoleReader, api.RoleSliced),
	reflect.TypeFor[api.Retry]():         oneOf("Whether and how to try again.", api.RetryNever, api.RetryLater, api.RetryElsewhere),
	reflect.TypeFor[api.Scope]():         oneOf("A no that covers every copy of a purchase, for good. Only this makes it safe to pay afresh.", api.ScopePurchase),
	reflect.TypeFor[api.State](): oneOf("What a node knows of a purchase.", api.StateAccepted, api.StatePending,
		api.StateProvisional, api.StateLocked, api.StateFinal, api.StateDropped, api.StateExpired, api.StateCancelled, api.StateUnknown),
	reflect.TypeFor[api.EventType](): oneOf("What an event's position means.", api.EventPartial, api.EventLocked,
		api.EventFinal, api.EventRevoked, api.EventHeartbeat, api.EventReset, api.EventEnded),
}

// renamed holds the types whose names in Go would clash, or say too little.
var renamed = map[reflect.Type]string{
	reflect.TypeFor[chain.Receipt]():    "Execution",
	reflect.TypeFor[chain.State]():      "LedgerState",
	reflect.TypeFor[chain.Governance](): "GovernanceState",
	reflect.TypeFor[api.Detail]():       "ErrorDetail",
}

func pattern(expression, description string) object {
	return object{"type": "string", "pattern": expression, "description": description}
}

func hex(size int, description string) object {
	return pattern(fmt.Sprintf("^0x[0-9a-fA-F]{%d}$", 2*size), description)
}

func oneOf[T any](description string, values ...T) object {
	return object{"type": "string", "enum": values, "description": description}
}

// Schemas collects the named JSON Schemas.
type Schemas map[string]object

// Of returns a type's schema, which for a named one is a reference. It panics on a type that it would get wrong.
func (s Schemas) Of(t reflect.Type) object {
	switch zero := reflect.Zero(t); {
	case t.Kind() == reflect.Pointer:
		return s.Of(t.Elem())
	case t == reflect.TypeFor[chain.Details]():
		return s.name(t, s.ofStruct(reflect.TypeFor[chain.DetailsJSON]()))
	case t == reflect.TypeFor[chain.Act]():
		return s.name(t, s.ofStruct(reflect.TypeFor[chain.ActJSON]()))
	case t == reflect.TypeFor[chain.ParentChain](): // Its genesis may have a parent in turn.
		if _, begun := s[t.Name()]; !begun {
			s[t.Name()] = nil
			s[t.Name()] = s.ofStruct(t)
		}
		return s.name(t, s[t.Name()])
	case texts[t] != nil:
		return s.name(t, texts[t])
	case t.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
	case t.Kind() == reflect.Struct && t.Name() == "":
		return s.ofStruct(t)
	case t.Kind() == reflect.Struct:
		return s.name(t, s.ofStruct(t))
	case t.Kind() == reflect.Slice:
		return object{"type": "array", "items": s.Of(t.Elem())}
	case t.Kind() == reflect.String:
		return object{"type": "string"}
	case t.Kind() == reflect.Bool:
		return object{"type": "boolean"}
	case zero.CanUint():
		return object{"type": "integer", "minimum": 0}
	case zero.CanInt():
		return object{"type": "integer"}
	}
	panic(fmt.Sprintf("apischema: %v has no schema", t))
}

func (s Schemas) name(t reflect.Type, schema object) object {
	name, ok := renamed[t]
	if !ok {
		name = t.Name()
	}
	if other, taken := s[name]; taken && !reflect.DeepEqual(other, schema) {
		panic(fmt.Sprintf("apischema: two types are called %s", name))
	}
	s[name] = schema
	return object{"$ref": "#/components/schemas/" + name}
}

// ofStruct allows other members, so that a later version may add some.
func (s Schemas) ofStruct(t reflect.Type) object {
	properties, required := object{}, []string{}
	for _, f := range Fields(t) {
		properties[f.Name] = s.Of(f.Type)
		if f.Type == reflect.TypeFor[*int64]() {
			properties[f.Name] = object{"type": []string{"integer", "null"}}
		}
		if f.Required {
			required = append(required, f.Name)
		}
	}
	return object{"type": "object", "properties": properties, "required": required}
}

// A Field is a member of an object in JSON.
type Field struct {
	Type     reflect.Type
	Name     string
	Required bool
}

// Fields returns a struct's members in JSON, with those of embedded structs in their place.
func Fields(t reflect.Type) (all []Field) {
	for _, f := range reflect.VisibleFields(t) {
		if !f.Anonymous && f.IsExported() && f.Tag.Get("json") != "-" {
			name, options, _ := strings.Cut(f.Tag.Get("json"), ",")
			all = append(all, Field{f.Type, name, !strings.Contains(options, "omit")})
		}
	}
	return all
}
