# Overloads and halts on hosts

> Area: speed. What the rules for held payments and lagging lanes do at full size.

## The questions

One machine cannot offer forty validators three times their capacity, nor steal their time as shared hosts do. So only hosts can answer these:
does retail at 100,000 a second pass the strict check when the Go client pays a tenth? Does an overload drop accepted payments, and end with its cause? What do a halt of 20 s and a power cut cost?
The smallest set has a host for each of 40 validators and ten read nodes, and 20 for the load.
