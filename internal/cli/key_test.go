package cli

import (
	"io"
	"strings"
	"testing"
	"time"
)

// expectAdvice runs a command that must fail with some words.
func (w *wallet) expectAdvice(command, words string) {
	w.t.Helper()
	if err := run(w.context(), w.args(command), io.Discard); err == nil || !strings.Contains(err.Error(), words) {
		w.t.Errorf("%s: got %v, want %q", command, err, words)
	}
}

func TestAP256KeyFileSignsForItsOwnAccountAndForAnother(t *testing.T) {
	inLatestProtocol(t, func(_ *testing.T, w *wallet) {
		shown := strings.Fields(w.expectOf([]string{"key", "new", "--p256", w.key + ".pem"}, 0, `public key  0x04\w{128}\n`))
		w.expect("key authorize --key KEY --may pay "+shown[4], 0, shown[1]+" may pay")
		w.expect("pay --key KEY.pem --from ME --to KEY.pem --amount 5", 0, `final`)
		w.expect("pay --key KEY.pem --to SHOP --amount 2", 0, `final`)
		w.expect("balance "+shown[1], 0, `^3.00 `)
	})
}

func TestOrdinarySlipsGetAdvice(t *testing.T) {
	inLatestProtocol(t, func(_ *testing.T, w *wallet) {
		w.expectOf([]string{"key", "new", w.key + ".phone"}, 0, "")
		w.expectAdvice("pay --key KEY.phone --to SHOP --amount 5", "--from")
		w.expectAdvice("key authorize SHOP --key KEY.phone --may pay", "pay it any amount first")
		w.expectAdvice("key authorize SHOP --key KEY --may pay --limit 30 --per 1m", "minutes or months")
		w.expectAdvice("key guardian SHOP --key KEY --delay 3m", "minutes or months")
		w.expect("key authorize SHOP --key KEY --may pay --limit 30 --per monthly --expires 2099-06-30", 0, `per month; until 2099-06-30T00:00:00Z`)
		w.expect("receipt "+w.expectOf(w.args("request --to SHOP --open --reusable"), 0, ""), exitUsage, `^$`)
	})
}

func TestDurationsAsPeopleTypeThem(t *testing.T) {
	for text, want := range map[string]time.Duration{
		"30m": 30 * time.Minute, "30min": 30 * time.Minute, "1d12h": 36 * time.Hour, "1.1h": 66 * time.Minute, "2 weeks": 14 * oneDay, "1500ms": 1500 * time.Millisecond,
		"": 0, "24": 0, "0d": 0, "-1h": 0, "1M": 0, "1 month": 0, "d": 0, "99999999999w": 0,
	} {
		var got longDuration
		if err := got.UnmarshalText([]byte(text)); time.Duration(got) != want || (err == nil) != (want != 0) {
			t.Errorf("%q gives %v and %v, want %v", text, time.Duration(got), err, want)
		}
	}
}

func FuzzLongDuration(f *testing.F) {
	f.Add("1h30.5m")
	f.Fuzz(func(t *testing.T, text string) {
		var got longDuration
		if got.UnmarshalText([]byte(text)) != nil {
			return
		}
		if want, err := time.ParseDuration(text); got <= 0 || err == nil && (time.Duration(got)-want).Abs() > time.Millisecond {
			t.Errorf("%q gives %v", text, time.Duration(got))
		}
	})
}

func TestKeyListOutlastsAShortHaltAndGivesUpInALongOne(t *testing.T) {
	inLatestProtocol(t, func(t *testing.T, w *wallet) {
		haltFor := func(length time.Duration) {
			w.Nodes[0].SetHealth(true, true)
			end := time.AfterFunc(length, func() { w.Nodes[0].SetHealth(true, false) })
			t.Cleanup(func() { end.Stop() })
		}
		haltFor(10 * time.Second)
		w.expect("key list ME", 0, "^account ")
		haltFor(time.Minute)
		w.expect("key list ME", exitStale, "^$")
	})
}

func TestRevokingAnAbsentKeyListsThoseThatRemain(t *testing.T) {
	inLatestProtocol(t, func(_ *testing.T, w *wallet) {
		w.expect("key authorize SHOP --key KEY --may pay", 0, "")
		absent := "key revoke --key KEY " + w.Address(2).String()
		w.expect(absent, exitUsage, "^account .*"+w.Address(1).String())
		w.expect(absent+" --json", exitUsage, "^$")
	})
}
